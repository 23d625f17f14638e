# Balancing moved the shard that received all writes

- **Finder:** `BulkLoadTest.LoadInKeyOrderIsSpreadWithoutRepeatedCopies`, after other fixes had changed its schedule.
- **Symptom:** About 7 s into a load in key order, the last shard got an incoming server. Every shard that is split off it inherits that move.
- **Cause:** Balancing weighs a shard by its load over 20 s, which understates a load that has just begun.
- **Fix:** Balancing skips a shard whose current load is significant and above twice that average.
- **Test:** The same.
