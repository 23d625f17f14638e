# The record of a run that was abandoned after a close stayed unknown

Found by a model acting as tester (model-labelled). 0.3.0 has it.

- **Symptom.** In C or C++, a close timed out while the function of a run was running. After `abandon_run`, or the release of the attempt, the record had neither an outcome nor a commit ID.
- **Cause.** Both post a task, which a closed client drops.
- **Fix.** If the task is refused, the call finishes as not committed once the close has ended every operation. A pending commit has its unknown outcome by then. The close already ended the calls of a cached session.
- **Test.** `RecordOfAbandonedOrReleasedRunIsNotCommitted`.
- **Cost.** None is expected; not measured.
