# A snapshot's read of several shards failed after one server was replaced

- **Cause:** Shards on the same servers are read in one request. Each replica had copied another of them after the snapshot, and refused the whole request.
- **Fix:** The refusal names the keys that separate what the replica holds at that version from the rest, and the node splits the read there.
- **Rejected:** Splitting at shard boundaries fails again once those shards are merged. Serving only a prefix costs a round trip for each alternation of keys.
- **Test:** `ServesVersionThatEachReplicaLacksForOtherKeys`.
