# A log member never caught up after a lost relay

- **Found by:** The simulator, in 1 of 200 seeds, before the [single copy](../leader-link.md) was merged.
- **Symptom:** One member stayed at the same index. After a second member lost its disk, nothing committed.
- **Cause:** The member lacked a relayed record, so its window filled, and the leader started a catch-up stream from the sent position. The gap report then moved
  that position back to a record that the stream would never deliver.
- **Fix:** Moving the position back ends the stream.
- **Test:** `LogRelayTest.GapIsFilledAfterLeaderHasEvictedItsRecords`.
