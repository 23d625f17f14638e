# Temporary errors and long message IDs ended `consume`

Found by a model acting as tester (model-labelled).

- **Symptom.** Consumers ended after an outage of 35 s, with `out_of_space`, with `range_reserved`, and with `too_large` for a
  batch of IDs of 9,000 bytes.
- **Cause.** The loop relied on `is_retryable`, which a watch clears. A claim also had a conflict range for each row that it had
  loaded, and counted neither those nor the keys of the bodies.
- **Fix.** The error's code decides, and the consumer repeats its call after 0.5 s. A claim adds conflict ranges only for the rows
  that it changes, and counts every copy of their keys.
- **Test.** `QueueErrorTest` and `test_batch_of_messages_with_long_ids_fits_in_a_transaction`.
- **Cost.** None.
