# The recovery of a refill failed after 1 GiB of writes, or the loss of one disk

**Found by** the model that wrote [that recovery](refill-stays-missing-after-upgrade.md), by reading (model-labelled). The second case was reproduced in a simulated cluster.

**How it showed.** The shard stayed unreadable for good.

**Causes.** Only the published rows can be verified, so any partial change made a replica useless.

1. The later writes therefore had to be one write, which was limited to 1 GiB of memory.
2. Once one replica had recovered, the others copied from it instead. If its disk was lost meanwhile, none could finish.

**Fix.**

1. The writes are replayed in parts of 32 MiB. Each part stores its log index in the store's metadata, in the same write, and a restart continues there. Any other change of the range removes
   that index. Release 0.3.0 drops it too, so parts need cluster version 4. Before that, up to 1 GiB is one write, and a larger replay starts after `tillerkv upgrade`.
2. A replica copies such a shard only after its own recovery has failed. The log is kept until two replicas are durable.

**Tests.** `SlowRefillTest`: `ReplaysWritesInPartsAcrossRestarts` and `ContinuesNoReplayWithoutItsStoredIndex` use parts of 64 bytes. No test writes 1 GiB.
`SurvivesLossOfFirstRecoveredDisk` fails without the second fix.

On real processes, 0.3.0 left a refill missing and skipped 1.15 GB of writes. On an overloaded machine, all rows were right 14 s and 24 s after `tillerkv upgrade` in two runs. A third was
still replaying when its script gave up after 40 s.

**Found in the review** by a model acting as tester, on real processes (model-labelled). The first version wrote parts at any cluster version, so a rollback of all replicas during the replay
left the shard unreadable for good (`WritesNoPartWhileRollbackIsPossible`).

**Cost.** Each replica reads the log twice. Before a store's first scrub after the upgrade, an ordinary repair of a whole shard waits for one such read. Not measured.

**Still open.** Replicas that still run 0.3.0 copy from the first that is upgraded. If its disk is lost during those copies, the shard stays unreadable
(no longer possible, since no server runs beside 0.3.0). Nothing can recover that state safely: the checksum covers the whole shard, and the copied part has
lost its published values, so the disks are the same whether or not the remainder lacks a row. Preventing it means that the first replica serves no copy until another is upgraded.
The shard would then have one replica for longer, and a rolling upgrade that waits for a healthy cluster would never continue. That was not built.
