# A deposed leader reported a stored commit as fenced

**Found by** a model acting as tester (model-labelled).

**Symptom.** During a partial partition, a repeated `commit()` got `session_fenced`, although the commit had taken effect.

**Cause.** A reply that changes nothing needs no batch, so a deposed leader still sends it. That is correct while the leader
decides from one committed state: a stored outcome is permanent, and so is a fence. But it read missing rows at any version.
It combined its cached client row with overflow rows from which its successor had removed the outcome. The reverse
failed too: a successor's client row, loaded or preloaded, with the overflow rows of a lagging replica.

**Fix.** The loader and the preloader discard a reply from a replica that has applied a later epoch.

The other replies without a batch were checked. A rejected administrative request depended on a topology that may be
obsolete, and now waits for a batch. A refused `open_session` is only retried. A node without a leader reads both rows at
one version, and reports only stored outcomes.

**Tests.** `tests/unit/leader/deposed_leader_test.cpp`.

**Cost.** A rejected administrative request appends an empty batch.
