# The end of a lease's block replaced `unknown_outcome`

Found by a model acting as tester (model-labelled).

- **Symptom.** A commit was pending in a long outage. The failed `close` at the end of the block raised its own retryable error, and the retry paid twice.
- **Cause.** Only Python's sessions kept the block's exception. Python's leases, and C#'s leases and sessions, did not.
- **Fix.** Python's leases use the rule of its sessions. C#'s `DisposeAsync` cannot see the block's exception, so it logs its error and never throws it.
- **Test.** `test_error_of_a_lease_close_is_raised_only_if_the_block_succeeds`, `test_failed_disposal_keeps_the_exception_of_its_block`.
- **Cost.** A C# program that needs the error calls `CloseAsync`.
