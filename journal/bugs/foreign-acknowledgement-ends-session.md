# Acknowledging a sequence of another restore disabled the current session

**Found by** a model acting as tester (model-labelled).

**Symptom.** One backup was restored twice. After `acknowledge_outcomes` with a higher sequence of the other restored cluster,
each commit of the open session failed with `outcome_discarded`. No data was lost.

**Cause.** The sequence was clamped to the end of the newest session, which discarded that session's unassigned sequences.

**Fix.** Such a sequence is not ordered with this cluster's sequences, so its acknowledgement discards nothing.

**Test.** `test_acknowledgement_of_other_restore_keeps_session_usable` in `tests/operations/test_restored_sessions.py`.
