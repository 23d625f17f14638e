# A read saw a half-restored cluster

**Found by** a model acting as tester (model-labelled).

**Symptom.** All servers restarted during a restore, the nodes first. A read with `allow_stale` succeeded, without some rows of the backup.

**Cause.** The node checked the restore state when the read arrived, and had no topology then. A node that receives no notices
from the log had the same gap, with a topology from before the restore.

**Fix.** The shard replica marks a reply whose version holds only a part of a backup, by the topology that it has applied with the
rows. The node refuses such a reply with `unavailable`, and also checks its own topology again.

**Tests.** `tests/simulation/scenarios/partial_restore_test.cpp`.

**Cost.** A new field in `ReadReply`.
