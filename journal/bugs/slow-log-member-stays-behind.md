# A slow log member stays behind (open)

- **Found by:** A model acting as tester (model-labelled), by reading [log-catch-up.md](../log-catch-up.md).
- **Symptom:** A member that receives less than half of the load's rate never catches up. If a second of three members fails before one has caught up, commits wait for its backlog.
- **Cause:** A log has no gaps, and the leader slows no commit for such a member.
- **Partial fix:** [A spare replaces such a member](../log-catch-up.md#replacing-a-slow-member) after a few seconds. The bug remains without a spare, and during those seconds.
- **Tests:** `LagOfSlowMemberStaysBounded` and `SecondFaultDuringCatchUpStallsNoCommit` are expected to fail.

A member that receives 0.8 MB/s of a load of 2 MB/s can keep its lag only if the load slows down, or if it omits records.

| Option | Result |
| --- | --- |
| Limit commits to the rate of any lagging member | Built, and run once in the simulator. The lag fell from 362 to 119 records in the test, but commits took up to 4.75 s. One slow machine would delay every player, although a slow minority is tolerated. The second test still failed. Removed |
| The member skips to the records that the shard replicas have not flushed | Not built. It discards its older records too. After that has happened to each member in turn, no log holds the retained history, and the archive has a gap |
| The member copies from a peer | Built only for [a high load](../leader-link.md#slow-members). At any load it would pass the first test, which limits only the leader's link, but would not help a slow disk or network card |
| The member acknowledges new records before its backlog | Not built. An election must then merge the voters' logs, instead of adopting the longest |
