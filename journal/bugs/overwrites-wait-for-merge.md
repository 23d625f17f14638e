# Overwrites on full row disks are refused until a delayed merge

- **Found by:** A model, as a limit of [an earlier fix](overwrites-keep-disks-full.md) (model-labelled).
- **Symptom:** Writes failed with `out_of_space` for up to 22 s on real processes, although the live rows fitted.
- **Cause:** The flush needs the space that a merge frees, and that merge may borrow the reserve only 10 s after the last flush.
- **Attempt:** Without that delay, the test took 0.3 s instead of 10.8 s. But a merge then took the reserve between two writes, when a deletion may need it, and
  `MergeBorrowsReserveOnlyTenSecondsAfterLastFlush` failed. The change was undone.
- **Fix:** The [disk budget](../disk-budget.md) keeps the space of unflushed writes apart, so the delay is gone.
- **Test:** `OverwrittenDiskTest.ResumesOverwritesWithoutDelay`.

**Present tests.** `OverwrittenDiskTest.ResumesOverwritesWithoutDelay`.
