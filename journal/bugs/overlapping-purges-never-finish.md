# No purge ended while others kept starting

Found by a model acting as tester (model-labelled).

- **Symptom.** With one erased player in each retention period, no purge finished, and an almost empty log grew to 1.7 GB.
- **Cause.** A log replica remembered only the newest purge's segments, so each purge waited until the newest one's records had
  expired. Each also left an almost empty segment of the full size.
- **Fix.** The replica keeps the retired segments of each purge version, and a purge waits only for its own. New segments start
  small again after a purge.
- **Test.** `PurgeTest.CompletesWhileLaterPurgesStart`.
- **Cost.** A list of retired segments for each purge in progress. Not measured.
