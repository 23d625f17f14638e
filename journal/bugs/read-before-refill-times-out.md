# A read at a version before a refill timed out, and a watch never ended

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A watch on a snapshot from before the refill of a lost range had no result 70 s after its key changed.

**Cause.** The new replicas answer that they lack the version, which nodes and watches retry.

**Fix.** A published job lists the ranges that it refilled. After a refusal, a node fails an older read of them with `transaction_too_old`. Unlike `range_lost`,
that code makes `run` and archive writers of 0.3.0 choose a new version.

**Tests.** `LostRangeTest.ReadsAndWatchesOfRefilledRangeFailAtEarlierVersion`, which replaces an expected failure.

**Cost.** One field of the topology, which 0.3.0 ignores. The cluster remembers a refill until 32 later imports have ended; a snapshot that outlasts those times
out as before.
