# `get_interruption` named a discarded outcome after `close`

Found by a model acting as tester (model-labelled).

- **Symptom.** For a run that waited to repeat a rejected attempt, it returned an ID for which `get_outcome` raised
  `outcome_discarded`.
- **Cause.** It took every `closed` as unknown, with the attempt's ID.
- **Fix.** `closed` means not committed, because the C++ client ends a pending commit with `unknown_outcome`.
- **Test.** `test_rejected_commit_is_not_committed_after_close`.
- **Cost.** None.
