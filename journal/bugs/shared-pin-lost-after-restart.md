# After a restart, a paused client lost its snapshot when another holder of the version closed its own

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** After a rolling restart and a drain, the paused client's read failed with `transaction_too_old`.
- **Cause:** A table server ignored a [repeated pin](restarted-source-omits-pin.md) if its version had any entry.
  The other client's release then left the pin without holders, and the copy omitted the version.
- **Fix:** A pin records the holders that released it, and accepts any other silent holder.
- **Tests:** `SilentPinTest.*`.
- **Cost:** Up to 64 more IDs for each pin. Beyond those, a holder that released the pin through another node can be
  restored, which adds the version to copies until it expires.

**Present tests.** 89658512 replaced the lists of pins by a GC watermark in the log.
`SnapshotCopyTest.HoldsSnapshotOfPausedClientAfterRestartOfSourcesAndTarget`, `HoldsSnapshotOfPausedClientAfterRestartsAndLossOfNode`,
`HoldsSnapshotThatWasPinnedOnce`, `PinOfSilentClientIsNotOpenAndExpires`.
