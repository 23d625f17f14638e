# Damage at the start of a range failed a reverse scan of its later rows

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** One replica was down, one damaged at the first row of a range, and one 30,000 rows later. A reverse scan timed out,
although `get` returned both rows.

**Cause.** A scan first attempts to load its range into the row cache, in ascending order, and returned the error of that optional load.

**Fix.** A load with an error counts as a failed load, and the scan reads the database.

**Test.** `PersistentFaultTest.ReverseScanReturnsRowsAboveDamagedStartOfRange`.
