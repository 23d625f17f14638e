# `replace-log` made no progress beside a damaged record

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** The member in the leader's zone had one unreadable record. The new member received nothing for 60 s, although two others were intact.
- **Cause:** After a gap, a source starts its stream behind its unreadable record. The leader refused that base and started a new follower, which
  preferred the same source.
- **Fix:** After a gap, every follower ranks a source with an unreadable record last. That also spares a shard replica a needless copy. The source now
  [repairs the record](old-log-damage-stays-unrepaired.md) too.
- **Test:** `NewMemberCatchesUpBesideUnreadableRecord`.
- **Cost:** None known. Not measured.
