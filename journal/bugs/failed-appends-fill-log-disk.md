# Failed appends filled the log's disk for good

- **Found by:** A model acting as tester (model-labelled), on real processes, in the review of [the fix for the retention](disk-error-discards-retention.md).
- **Symptom:** One in ten log syncs failed for 40 s, under 13 small commits per second. Afterwards three disks of 2,000 MiB stayed full, and the rows had
  room for 19 MB before commits were refused.
- **Cause:** Each failed append abandons its segment, a preallocated file of 64 MiB. The retention counts only records, so it kept all those files. Release 0.3.0
  filled the disk too, but then discarded its whole retention.
- **Fix:** Once the manifest that abandons a segment is durable, the file is truncated to its last record. So is the new file of a repaired segment.
- **Test:** `FailedAppendsAndRewritesKeepNoPreallocatedSpace`.
- **Cost:** Each failed append still costs one small open file until its records are trimmed.
