# A refill of the system rows could lack the record of a concurrent import

Found by reading. It was shown on the leader's rule, not with processes.

- **Symptom.** An import can refill its own prefix while `restore --lost-shards` is loading the system rows. A copy of the cluster at exactly the refill's version then lacked the record of that import, and could import it again.
- **Cause.** The refill adds the records that exist when it reads its rows, and the leader logs later ones only in the batch after the refill.
- **Fix.** The job names the version of that read, and the leader refuses its publication if a recorded import is newer. The repeated command includes it.
- **Tests.** `ImportStepsTest.RefillOfSystemRowsNeedsRecordsOfAllImports`.
