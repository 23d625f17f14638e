# After a restore, a lost commit was reported as committed

**Found by** a model acting as tester (model-labelled).

**Symptom.** A session opened after the backup, and its commit was lost with the cluster. In the restored cluster, `get_outcome`
failed with `invalid_argument`. After the actor's next login it said "committed", with the version of another commit.

**Cause.** A session's first sequence followed from the client row alone, so the restored row repeated the lost cluster's sequences.

**Fix.** `restore` finds the highest session sequence in the backup, adds a random 1/1024 to 1/64 of the remaining ones (at first
2^52 to 2^56), and stores that floor in the topology. New sessions start above it. A sequence of no session of this cluster
is answered with `aborted`, unless the next sessions will assign it.

A fixed step would repeat when one backup is restored twice, and a step from the clock would depend on that clock. Two restores
overlap only if their floors are closer than the sequences that one client ID uses: with 1,000 sessions, about once in 2^24.

**Test.** `tests/operations/test_restored_sessions.py`.

**Cost.** A new field in the topology. A cluster that an earlier release restored [derives its floor](earlier-restore-reuses-sequences.md).
