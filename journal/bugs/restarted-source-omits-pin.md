# A copy from a restarted source omitted the snapshot of a paused client

- **Finder:** A model, by reading the code. It was reproduced only on the simulated runtime.
- **Symptom:** The target refused the snapshot's version with `transaction_too_old`.
- **Cause:** A copy included only the pins that its source listed. Pins are not stored, and a paused client does not renew them.
- **Fix:** Every table server receives every pin, so the target adds those that it knows itself. In case both have restarted, the node repeats the pins of
  silent clients with their age. A table server without a pin of that version restores it as of its last renewal, so it expires no later.
- **Tests:** `SnapshotCopyTest.HoldsSnapshotOfPausedClientAfterRestartOfSources`, `...OfTarget`, `...OfSourcesAndTarget`,
  `RepeatedPinOfSilentClientIsNotOpenAndExpires`.
- **Cost:** If the two lists differ, a chunk is read at up to twice as many versions. `PinRequest` has a new field, and a node repeats an unreleased pin for
  60 s instead of 1 s.
- **Open:** If the client's node has stopped too, no running server knows the pin:
  `ExpectedFailureHoldsSnapshotOfPausedClientAfterRestartsAndLossOfNode`.
- **Attempt:** Each server stored its pinned versions in a local row, and restored them as silent pins. That fixed the test. It was not kept: the row is as old
  as the last flush, so closed snapshots return and displace a pin that a running node repeats, which takes one fault fewer.
  `SnapshotsClosedJustBeforeRestartsDoNotDisplaceSnapshotOfPausedClient` failed. A fourth quota was not tried; it would add up to 16 reads to each chunk after a restart.

**Present tests.** 89658512 replaced the lists of pins by a GC watermark in the log.
`SnapshotCopyTest.HoldsSnapshotOfPausedClientAfterRestartOfSourcesAndTarget`, `HoldsSnapshotOfPausedClientAfterRestartsAndLossOfNode`,
`HoldsSnapshotThatWasPinnedOnce`, `PinOfSilentClientIsNotOpenAndExpires`.
