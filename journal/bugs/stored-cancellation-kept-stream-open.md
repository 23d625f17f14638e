# A stored cancellation kept `open_sessions` claiming

Found by a model acting as tester (model-labelled). 0.3.0 has it.

- **Symptom.** A task was cancelled in `async for` over `open_sessions`, and stayed referenced. The stream went on to claim 6,000 IDs, which had no session.
- **Cause.** The task keeps its exception, whose traceback referred to the stream, so its finalizer did not run.
- **Fix.** The frames of both Python iterators drop the stream when they raise.
- **Test.** `test_cancelled_task_that_stays_referenced_releases_the_claims_of_its_loop`.
- **Cost.** Not measured. A stream in a variable of the cancelled task still needs `with`.
