# The records of an outage slowed commits on slow log disks

A model acting as tester found it on real processes (model-labelled). With syncs of 3 s and one log member down, commits came every
9 s, against 3 s at 7d41fee.

- **Cause.** Since [the topology holds an outage's duration](elections-restart-outage.md), the leader appended one every 4 s.
  Each takes three syncs.
- **Fix.** A longer duration is recorded only after 20 times the commit time of the previous topology, and at most half of
  `--dead-server-timeout`. The end of an outage and a server's death are recorded at once.
- **Test.** `StalledServerTest.OutageRecordsDoNotSaturateSlowLogDisks`. On real processes, 8 of 12 commits then took 3 s, and the
  others 6 or 9 s.
- **Cost.** On such disks, a leader change can lose up to half of the timeout from the count.

**Open.** In the simulator, 6 of 40 such commits take 6 or 9 s. A log replica saves its state after each topology, and once in 20 syncs,
so that old copies and forks are detected; records wait for that. Skipping the save after topologies that change only an outage left 4
of 40 slow, and made the saved commit point older, so it was not kept.
`SlowSyncTest.EachCommitTakesOneSyncWhileLogMemberIsDown` is expected to fail.

Appending each outage record together with the next batch was considered, and not built. It would help only a client that never pauses: any
other commit still arrives during a sync or a save of the commit point.

Concurrent state writes cannot be enough. An experiment omitted all saves of the state, which is their best case, and 3 of 40 commits were still slow. The outage records are in the log
themselves, and a commit that arrives during the sync of one needs a second sync. Without those records, [each election restarts the outage](elections-restart-outage.md).

This breaks no promise: no document bounds a commit by one sync, and every commit succeeds.
