# Tests that lost coverage when they were corrected

A model found these by reading the history (model-labelled). None showed a defect of the system.

| Lost coverage | Now |
| --- | --- |
| Hedges later than 60 ms | Both tests of `ConnectionTest` also count until the client moves, which ends hedging. |
| A queued read that waits until its deadline | `LargeReadTest.LeaveTheQueueAsFastAsTheClientReceives` |
| Unsynced writes that a log member loses while another is destroyed | `ShardingTest.ReplicasOfDestroyedLogMemberAreRebuiltThroughPowerLosses`, with `trust`, since that exceeds the tolerated faults. |
| A first standby that never gets the conflict history | `wait_until_healthy` waits for the history again in every test. Only the benchmarks that inject faults at intervals do not. |
| An unknown outcome, whenever the client noticed the pause first and the test was skipped | `test_unknown_outcome_survives_later_commits` repeats its set-up until the commit was sent. |
| A handover after 2 s at a round trip of 25 to 100 ms | Not restored. The manual promises 30 s there, and the test checks that to the second. With 2 s, CPU contention moved the lease every 4 s ([separate machines](../separate-machines.md)). |

Restoring the 2 s was tried, and [load alone moved the lease again](load-moves-lease.md). The original test is kept as an expected failure.
