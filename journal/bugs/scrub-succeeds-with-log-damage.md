# `scrub` succeeded although the log was still damaged

- **Found by:** A model acting as tester (model-labelled), by reading. Each test below reproduced its part.
- **Symptom:** `scrub` exited with 0 while a damaged segment had no repair. It also missed damage that makes the next start discard the log: both
  manifests, a segment that was removed or truncated under the running process, and replaced records at the end of a segment.
- **Cause:** The command counted damaged segments and ignored their repair. The server verified only the blocks up to each segment's last valid record, through
  descriptors that were already open.
- **Fix:** Each pass ends with `verify_files`, which checks the rest of what recovery reads, and replaces a manifest that differs from the last write. The command
  waits until no log member reports damage or lost state, and gives up 15 s after the last repaired segment. A server that has stopped after a fork, cannot
  verify its files, or runs 0.3.0 makes the scrub incomplete.
- **Tests:** `test_scrub_succeeds_only_once_log_is_repaired`, `ScrubRepairsBothManifests`, `ScrubRepairsRemovedSegments`, `VerifiesReplacedRecordsAndSizeOfSegments`.
- **Cost:** Each pass reads the manifests and lists the directory on the thread that appends. Not measured.
