# A copy from a restarted source omitted the snapshot of a paused client

- **Finder:** A model, by reading the code. It was reproduced only on the simulated runtime.
- **Symptom:** The target refused the snapshot's version with `transaction_too_old`.
- **Cause:** A copy included only the pins that its source listed. Pins are not stored, and a paused client does not renew them.
- **Fix:** Every table server receives every pin, so the target adds those that it knows itself.
- **Tests:** `SnapshotCopyTest.HoldsSnapshotOfPausedClientAfterRestartOfSources`, `HoldsSnapshotOfPausedClientAfterRestartOfTarget`.
- **Cost:** If the two lists differ, a chunk is read at up to twice as many versions.
- **Open:** If the target too has started since the last renewal, neither knows the pin:
  `ExpectedFailureHoldsSnapshotOfPausedClientAfterRestartOfSourcesAndTarget`. That needs stored pins, which were not built.
