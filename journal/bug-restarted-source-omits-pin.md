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
  `ExpectedFailureHoldsSnapshotOfPausedClientAfterRestartsAndLossOfNode`. That needs stored pins, which were not built.
