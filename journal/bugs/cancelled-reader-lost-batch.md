# A stream's cancelled or departing reader lost a batch

Found by a model acting as tester (model-labelled).

- **Symptom.** In asyncio, the fences that followed the cancellation of a reader reached no stream. In C, freeing a read skipped a
  feed's changes. In Python and Node.js, a waiting reader got none of the events that another had left.
- **Cause.** A batch counted as delivered once the C++ client had completed its read. The buffer that readers share woke nobody.
- **Fix.** A batch that the application has not received returns to the front of its stream. A batch that enters the shared buffer
  wakes the other readers, also in C#.
- **Test.** `test_events_of_a_cancelled_reader_go_to_the_next_stream`,
  `test_waiting_reader_gets_the_events_that_another_one_leaves`, and `check_unretrieved_batch` in `tests/c/scenarios.c`.
- **Cost.** None.
