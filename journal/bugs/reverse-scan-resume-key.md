# A valid reverse scan failed with `too_large`

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After 600 `clear_range` calls with bounds of 10,001 bytes, a reverse scan failed with "range bound size 10002 bytes exceeds the limit".

**Cause.** The scan suspended at such a bound, and returned its successor as the resume key.

**Fix.** No row has a key of that length, so the scan resumes at the bound itself. It costs nothing.

**Test.** `RowStoreTest.ResumeKeyIsValidBoundAfterClearsWithLongestBounds`, which fails at 7d41fee.
