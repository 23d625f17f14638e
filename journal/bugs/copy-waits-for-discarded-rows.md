# A copy waited for the rate limit of rows that it had discarded

- **Finder:** A model acting as tester, with `simulator --seed 930001419 --wrong-suspicions` at 7d41fee.
- **Symptom:** A rebuilt replica skipped two gaps in the log, and requested no chunk in the next 60 s.
- **Cause:** Between the gaps it copied the whole database, about 370 KB, as one chunk with four snapshots. The seed limits copies to 21,612 bytes a
  second. The second gap discarded the rows, but not the delay that they had incurred.
- **Fix:** A gap or a reopened store resets the rate limiter, as a restart does. The seed runs another schedule after any change, so it cannot confirm
  the fix.
- **Tests:** `RepeatedCopyTest.CopyAfterLogGapIsNotDelayedByDiscardedChunk`.
- **Cost:** Each such event allows one burst of chunks beyond the rate limit.
