# A cancelled `TaskGroup` retained the writes of later runs

Found by a model acting as tester (model-labelled).

- **Symptom.** 2,000 runs of 100 KiB in a worker's `finally` clause raised the RSS by 198 MiB.
- **Cause.** The group kept the record of each run, and with it the attempt's mutations.
- **Fix.** A run that returns leaves no record. The same workload adds 0 MiB.
- **Test.** `test_cancelled_group_does_not_retain_returned_runs` in `tests/python/test_interruption_cleanup.py`.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run).
`test_cancelled_group_does_not_retain_returned_runs`.
