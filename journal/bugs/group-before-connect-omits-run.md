# `get_interruption` omitted the runs of a `TaskGroup` that preceded the first `connect`

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** It returned `None`, or "not committed" beside another run, for a commit that was stored.
- **Cause:** Only the hook of `create_task` linked a group to its task, and the first `connect` [installs the
  hooks](import-changes-asyncio.md).
- **Fix:** That call also links the groups of all existing tasks.
- **Test:** `test_group_that_precedes_the_first_connect_reports_its_run`.
- **Cost:** The first `connect` visits every task.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run).
`test_record_has_the_pending_commit_behind_every_wrapper`, `test_pending_commit_can_be_resolved_through_nested_wrappers`.
