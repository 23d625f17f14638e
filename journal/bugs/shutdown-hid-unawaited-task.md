# The end of `asyncio.run` hid an unawaited task, and half of a transfer committed

Found by a model that read the code (model-labelled). 0.3.0 was not run.

- **Symptom.** A function of `run` debited an account, forgot to await the task of the credit, and was reading when `main` returned. The debit committed alone, with exit status 0.
- **Cause.** The shutdown lets such a function finish, but cancels its task, which then no longer holds the transaction.
- **Fix.** After such a shutdown, the attempt fails if a cancelled task that it started holds the transaction, or has it in the traceback of its cancellation.
- **Test.** `test_end_of_asyncio_run_hides_no_unawaited_task`.
- **Cost.** A function that has cancelled such a task itself, without awaiting it, can also fail during a shutdown. That is reported. Time was not measured.
- **Limits.** A task that suppresses its cancellation and returns leaves no such evidence.
