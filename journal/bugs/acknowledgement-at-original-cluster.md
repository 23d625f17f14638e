# Acknowledging a restored cluster's sequence disabled a session of the original cluster

Found by a model acting as tester (model-labelled).

- **Symptom.** After `acknowledge_outcomes` with that sequence, each commit of the open session failed with `outcome_discarded`.
- **Cause.** [The earlier fix](foreign-acknowledgement-ends-session.md) applied only in a restored cluster, and only to distant
  sequences. Others were clamped to the end of the newest session, which discarded its unassigned sequences.
- **Fix.** In any cluster, the acknowledgement of a sequence above all of the client ID's sessions, and above the sequence floor of
  a restore, discards nothing.
- **Tests.** `ResolverTest.AcknowledgementOfUnassignedSequenceDiscardsNothing`, and
  `tests/cluster/test_acknowledgement_at_original_cluster.py`.
- **Cost.** An arbitrary high sequence no longer discards all outcomes of a client ID's sessions; `last_committed_sequence` does.
