# A lease that ended during a refill was live again afterwards

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A lease expired while its row was lost. After `restore --lost-shards` it was live and its session committed. An interrupted refill could not
be repeated after such an expiry.

**Cause.** The leader refused requests while system rows were lost or reserved, but still ended leases. The refill had read the log before that write.

**Fix.** Leases do not end while system rows are lost or reserved. A refill's fingerprint also covers the sizes of its blocks.

**Tests.** `LostRangeTest.LeaseDoesNotEndWhileSystemRowsAreLost`.

**Cost.** A dead owner's lease lasts until the refill. No successor could have claimed its sessions earlier.
