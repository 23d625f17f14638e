# Replaced and cancelled timers kept a row until their original time

Found by a model acting as tester (model-labelled).

- **Symptom.** 100 timers of 30 days were each set 1,000 times and cancelled. The empty queue held 100,000 rows.
- **Cause.** `enqueue` and `cancel_message` do not read, so they cannot find the old schedule row, and consumers scanned only rows
  that were due.
- **Fix.** Each consumer also scans the later rows in pages, and removes the outdated ones. The delay between passes doubles from
  2 s to 10 minutes while there are none.
- **Test.** `test_consumer_removes_the_rows_of_replaced_timers_before_their_time`, in all languages.
- **Cost.** During a pass, a consumer reads up to 256 messages per second. A queue without a consumer keeps the rows.
