# Overwrites alone left small row disks full

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** With 66 MiB of live rows on disks of 96 MiB, every write failed with `out_of_space` for up to 130 s.
- **Cause:** After a failed flush only a merge of deleted rows could start, and the flush waited for space that only a merge can free.
- **Fix:** Any merge may start once the history has expired, because each step then frees its inputs. It may borrow the reserve 10 s after the last flush.
- **Tests:** `OverwrittenDiskTest`. On real processes with a retention of 1 s, 7 runs with disks of 96 or 128 MiB overwrote 66 MiB two to three times. The longest
  refusal took 22 s.
- **Cost:** Another process that keeps filling the disk can take the borrowed part of the reserve.
- **Limit:** The live rows and the reserve must fit. In 3 more runs, with buffers of 512 MiB, the reserve took 31 to 36 of 96 MiB, and the first load of the rows was refused.
