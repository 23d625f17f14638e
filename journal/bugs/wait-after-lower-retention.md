# `wait` never ended after the standbys restarted with a lower `--conflict-retention`

- **Found by:** A tester, which is a model, on real processes; the find is model-labelled.
- **Symptom:** Under load, a rolling restart from 30 s to 10 s stopped at `wait`, before the leader's turn.
- **Cause:** The leader required its own retention of the standby.
- **Fix:** Nodes report their retention, and the leader requires the shorter one.
- **Test:** `SuccessorTest.StandbysWithShorterRetentionLackNoHistory`.
- **Cost:** One more field in the nodes' reports. A leader of an earlier release ignores it.
