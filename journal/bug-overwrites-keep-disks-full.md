# Overwrites alone can leave small row disks full (open)

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** With 66 MiB of live rows on disks of 96 MiB, every write failed with `out_of_space` for up to 130 s.
- **Cause:** After a failed flush only a merge of deleted rows may start, and the flush waits for space that only a merge can
  free.
- **Fix:** In the tester's build, merges that borrow the reserve on a full disk still hung in 1 of 3 runs.
- **Test:** None: the reproduction depends on timing.
- **Cost:** None yet.
