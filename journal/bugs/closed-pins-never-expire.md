# Closed pins never expired above about 70 snapshots a second

- **Finder:** A model acting as tester, on real processes.
- **Symptom:** The history grew without a bound other than the revocation limit, while `status` listed no old pin.
- **Cause:** A full `PinSet` merged a pin into the next lower one, which inherited its expiry. The lowest pin inherited a later one again and again.
- **Fix:** An evicted pin becomes a hold: the lowest evicted version for each second of expiry. No pin outlasts its expiry by more than a second.
- **Tests:** `PinSetTest.ClosedPinsExpireAtAnyRate`, `EvictedPinsOutlastLossOfLowerOnesAndCanBeRevoked`.

**Present tests.** 89658512 replaced the lists of pins by a GC watermark in the log. `VersionRetentionTest.ClosedPinsExpireAtHighRate`,
`PinBeyondLimitOutlastsLowerOnes`.
