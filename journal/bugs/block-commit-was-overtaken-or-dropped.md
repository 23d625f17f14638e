# The commit of an `async with` block was overtaken, or dropped at the exit

Found by a model acting as tester (model-labelled). 0.3.0 has all three cases.

- **Symptom.** A later commit of the session took effect before that of a block which had already ended. The end of `asyncio.run` dropped such a commit. It also hid the failure of any
  pending explicit commit. The exit status was 0, and nothing was logged.
- **Cause.** A block waited for its proof of unreachability outside the order of the calls. Only `run` deferred the cancellation by the end of `asyncio.run`.
- **Fix.** A block's proof is a check in that order. Each session's order is now a queue, because the earlier chain of futures started one commit in each iteration of the loop.
  Commits and their checks defer that cancellation, and a failure is logged and sets exit status 1. A check does not continue if the shutdown may have cancelled a holder,
  which would release the transaction without doing its part; that commit fails, and is reported.
- **Test.** `test_later_calls_and_close_follow_a_block_that_has_ended` and `test_end_of_asyncio_run_finishes_or_reports_each_commit`.
- **Cost.** A block takes one more iteration. A slow proof delays the later calls of its session, and a `close`, by up to about 0.4 s if it fails. Throughput was not measured.
