# Slow functions never left the hot-key queue

Found by a model acting as tester (model-labelled).

- **Symptom.** Of 8 concurrent calls whose function took 600 ms, 2 committed, and the others failed at their timeout without
  sending their commits.
- **Cause.** The head's ticket expires after 500 ms. Its attempt then found a queue and no ticket, and went to the end.
- **Fix.** A run that has had its turn submits its attempts.
- **Test.** `RunTest.SlowAttemptIsSubmittedAfterItsTicketHasExpired`.
- **Cost.** None.
