# Compaction stops on a disk that overwrites have filled

- **Found by:** `FlushesResumeWhenHistoryHasExpired`, once under ASan on a busy machine. With 40 copies at once, 8 failed.
- **State:** The tables took 85 of 98 MB, of which at most 66 were live. The history was empty, and the reserve of 10 MB was unused.
- **Probable cause:** The smallest step of the chosen compaction takes the overlapping files of all its levels, and fits in neither the free space nor the reserve. Nothing smaller is tried.
- **Partial fix:** In that state, two adjacent levels are compacted instead. Of 40 copies on a busier machine, 37 passed, 2 failed, and one had not ended after 140 s.
- **Lead:** In traces of slow runs with that fix, compaction was paused, as it is for 5 s after a step fails with `out_of_space`. Steps are sized from the free space without the reserve, so they write many tiny files, which may exceed the margin of 25%. Neither cause is confirmed.
- **Cause, by inspection:** A flush did not consider the space that running steps were about to write. A step then failed, compaction paused for 5 s, and flushes took the rest of the free space. Later steps were sized from that rest.
- **Fix:** The [disk budget](../disk-budget.md). A flush leaves the space of the running steps and of one more, and steps are sized from the free space and the reserve. With 16 copies on two cores, all passed.
