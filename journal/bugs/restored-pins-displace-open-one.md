# After a restart, closed snapshots displaced a paused client's snapshot from a copy

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Clients changed nodes and closed 16 snapshots. After a rolling restart, another client paused during three drains,
  and its read failed with `transaction_too_old`. This was a regression of the [repeated pins](restarted-source-omits-pin.md).
- **Cause:** The earlier node missed the releases and repeated the pins. Restarted table servers restored them, which filled
  a copy's quota of 16 silent pins.
- **Fix:** Silent pins with only restored holders have their own quota. A copy includes every version that it included before.
- **Tests:** `SilentPinTest.IsNotDisplacedFromCopyByRestoredPins` and the two tests after it.
- **Cost:** A server lists up to 48 versions for a copy instead of 32, and a pin holds up to 64 more IDs.
- **Open:** If the client is already paused during the restarts, its pin is restored too, and shares the quota with the released ones.
  A table server cannot tell them apart. `ExpectedFailureRestoredPinIsNotDisplacedByPinReleasedBeforeRestart` shows it.
- **Attempt:** Giving that quota to the most recently renewed pins fixed the test. It was not kept, because any later pins then displace the oldest snapshot of a
  paused client: `OldestRestoredPinIsNotDisplacedByLaterRenewal` failed.

**Present tests.** 89658512 replaced the lists of pins by a GC watermark in the log.
`SnapshotCopyTest.SnapshotsClosedJustBeforeRestartsDoNotDisplaceSnapshotOfPausedClient`.
