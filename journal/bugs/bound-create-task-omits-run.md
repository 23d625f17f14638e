# `get_interruption` omitted a run if `create_task` was bound before the first `connect`

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** It returned `None` for a stored commit, if the `TaskGroup` had no task at that `connect`.
- **Cause:** [Existing groups](group-before-connect-omits-run.md) are found through their tasks, and the bound
  method bypassed the hook of `create_task`.
- **Fix:** A group is also registered when `create_task` looks up `_on_task_done`, which even the unwrapped method does
  on each call. The hook of `create_task` remains for a subclass that overrides that callback.
- **Test:** `test_group_that_precedes_the_first_connect_reports_its_run[True]`.
- **Cost:** The first `connect` replaces one more private attribute of `TaskGroup`.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run).
`test_record_has_the_pending_commit_behind_every_wrapper`, `test_pending_commit_can_be_resolved_through_nested_wrappers`.
