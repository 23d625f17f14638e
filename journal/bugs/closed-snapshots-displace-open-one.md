# A copy could not tell closed snapshots from open ones

- **Finder:** A model acting as tester, on real processes.
- **Symptom:** The only open snapshot did not survive a drain of its replicas, because 20 older ones had just closed. Conversely, a copy omitted the
  snapshot of a client that was paused for over 3 s.
- **Cause:** A pin counted as open for 3 s after its last renewal, whether its snapshot had closed or its client was silent.
- **Fix:** A pin names its holders, and a client releases it when the snapshot closes. A copy takes the 16 oldest renewed pins, and up to 16 more
  whose holders are silent. Holder IDs are needed because clients may share a version.
- **Rejected:** Waiting 5 s at the start of a copy while the list is full needs no protocol change. With 20 open snapshots and steady balancing, some
  server was then always copying, and `tillerkv wait` timed out after 90 s.
- **Tests:** `SnapshotCopyTest.ClosedSnapshotsDoNotDisplaceOpenOne`, `HoldsSnapshotOfPausedClient`, `HoldsSnapshotWhoseVersionAnotherClientReleases`,
  `PinsOfExitedClientDoNotDisplaceOpenSnapshot`; `ConnectionTest.CloseReleasesPins`.
- **Cost:** Two new fields in `PinRequest`. The pins of a killed client count as renewed for 4 s, and are copied until they expire.

**Present tests.** 89658512 replaced the lists of pins by a GC watermark in the log. `SnapshotCopyTest.ClosedSnapshotsDoNotDisplaceOpenOne`,
`HoldsSnapshotOfPausedClient`, `HoldsSnapshotThatWasPinnedOnce`, `PinsOfExitedClientDoNotDisplaceOpenSnapshot`.
