# The history check accepted every conflict

- **Found by:** A model that read the code as a tester; the find is model-labelled.
- **Symptom:** A leader that rejected transactions without a cause would have passed.
- **Cause:** Only committed transactions were compared with other commits.
- **Fix:** The recorder stores the winning version of a conflict, and the commit at that version must have overwritten a read.
  Resent commits and the repeated attempts of `run` are not checked, because the recorder lacks their reads or their error.
  `transaction_too_old` has [its own rule](checker-accepts-needless-too-old.md).
- **Test:** `DetectsConflictWithoutOverwrittenRead`.
- **Cost:** None.
