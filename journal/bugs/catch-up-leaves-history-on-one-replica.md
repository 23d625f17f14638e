# Two catch-ups left the retained versions on one replica, and `status` did not say so

**Found by** models, in a simulated cluster and by reading (model-labelled).

**How it showed.** Two zones were absent for longer than the log, and returned. `status` showed no problem. After the loss of the third zone, a read at a version within
`--version-retention` failed.

**Cause.** A replica that compares its outdated rows copied old versions only for open snapshots. It assumed that the other replicas held the rest. `status` checked only open snapshots.

**Fix.** The comparison first asks the other replicas, and omits that history only if two hold it for the whole shard, or if one is silent. In the second case the newest rows have one
copy, which is more urgent; the silent replica asks in turn when it returns. If only one replica has the history nevertheless, `status` reports that, and `wait` waits until it has expired.

That report was [tried and dropped before](disk-replacements-end-retention.md), because it followed any two rebuilds. Copies now keep a second holder, so it is rare.

**Tests.** `ZoneTest.OldVersionSurvivesZoneLossAfterOthersCopiedRows`, `DiagnosisTest.ReportsRetainedVersionsOnOneReplica`.

**Cost.** Two more requests for each page of a comparison. The second of two catch-ups within the retention period copies that period's writes. Not measured.

**A follow-up.** After a source had timed out during that question, the copy asked it first again, which cost another 5 s. It now goes last. The same test showed this for five of eight seeds.

**A defect of the test.** For 3 of 16 other seeds, its check that the returned replica had copied rows failed. The leader had moved the shard to the zone's other table server, which had caught up first,
so the returned one had nothing to copy. That other server now returns only after the replica has caught up, and the test requires that the replica keeps the shard. It passed for 32 of 32 seeds.
