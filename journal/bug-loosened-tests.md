# Tests that lost coverage when they were corrected

A model found these by reading the history (model-labelled). Only the last one needed a change of the system.

| Lost coverage | Now |
| --- | --- |
| Hedges later than 60 ms | Both tests of `ConnectionTest` also count until the client moves, which ends hedging. |
| A queued read that waits until its deadline | `LargeReadTest.LeaveTheQueueAsFastAsTheClientReceives` |
| Unsynced writes that a log member loses while another is destroyed | `ShardingTest.ReplicasOfDestroyedLogMemberAreRebuiltThroughPowerLosses`, with `trust`, since that exceeds the tolerated faults. |
| A first standby that never gets the conflict history | `wait_until_healthy` waits for the history again in every test. Only the benchmarks that inject faults at intervals do not. |
| An unknown outcome, whenever the client noticed the pause first and the test was skipped | `test_unknown_outcome_survives_later_commits` repeats its set-up until the commit was sent. |
| A handover after 2 s at a round trip of 25 to 100 ms | The original test, and `HandsOverAfter2SecondsAt25Milliseconds`. Both failed until the delay of 30 s was deleted. |

The 30 s existed because load alone had moved the lease every 4 s ([separate machines](separate-machines.md)). Since then the probe excludes the
leader's own queue, and an overloaded cluster makes no such handover. Two builds, with 30 s and 2 s, ran alternately on a busy machine with 5 nodes and
`bench --concurrency 4096`: three times 45 s on two cores, and three times 40 s with the table servers on one core beside 8 busy loops. Neither handed
over for latency. The other rule, for a leader that is too slow for the load, fired once with 30 s and twice with 2 s. Separate machines were not available.
