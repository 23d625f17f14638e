# The bound of the append backlog grew with the backlog

**Symptom.** `ColdLeaderTest.BacklogOfCommitsWaitsOutsideLog` took 1,538 ms for a listing, above its limit of 1,500 ms. The bug was in no release.

**Cause.** `AppendBacklog` allows the bytes that the log has received within the leader's longest silence. Since f39d6a86 that time follows the measured round trip,
which includes the wait behind the backlog. On a link of 1 MB/s it rose from 600 to 8,250 ms, and the backlog to 3.2 MB.

**Wrong guesses.** Neither bypassing the fair queue nor halving the batches helped.

**Fix.** The bound uses only the round trip of the election.
