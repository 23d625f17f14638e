# The history check passed without evidence

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** The file of a killed recorder passed. So did that of a recorder whose final read had failed, and a missed conflict
  with a row that was set and cleared again.
- **Cause:** The recorder first saves a valid empty history, and stored no failure. The model kept no version for a removed row.
- **Fix:** A file without events or with a stored failure fails the check. The model keeps the versions of removals.
- **Test:** `test_merged_recordings_pass_and_a_partial_history_fails` and `DetectsMissedConflictWithRowThatWasSetAndCleared`.
- **Cost:** The history file has a new frame type, which only failed recordings contain.
