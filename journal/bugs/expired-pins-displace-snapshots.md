# Expired pins ended the snapshots of other clients

- **Finder:** A model acting as tester, on real processes.
- **Symptom:** After a read-only client had pinned 16,384 expired versions, the open snapshots of the node's other clients failed with
  `transaction_too_old`.
- **Cause:** The node omitted pins on the assumption that a lower one protects them, but a pin below the horizon protects nothing. The client did the
  same beyond 64 snapshots.
- **Fix:** Neither omits a pin. The node repeats at most 1,024, and passes each renewal of the others on once.
- **Tests:** `PinTest.ExpiredPinsDisplaceNoOpenSnapshot`, `ConnectionTest.PinsEachOfManySnapshots`.
- **Cost:** The traffic of pins grows linearly with the number of open snapshots.
