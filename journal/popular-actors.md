# A popular actor keeps its reservation for its backlog

**Problem.** Cached sessions to which many other players write fell behind until their calls timed out, without any fault.

**Cause.** The first guess was the backoff after a discarded pipeline. The larger cost is arithmetic: each call that read a busy row
conflicted three times before it got a reservation, and that reservation ended with its commit. At 100 such calls a second, four round
trips for each exceed a second once a commit takes 2.5 ms. Reserving at the first conflict alone would still cost two round trips for each call.

**Choice (C8).** After a conflict that delays later calls, all commits of the session share one token for 200 ms, and request a
reservation at their first conflict. While more calls wait, the reservation outlasts each commit, for at most 15 ms after the first.
One conflict then serves the whole backlog. Functions that take over 20 ms keep the earlier rule, because other writers wait for them.

**Figures.** `PopularActorTest`, in simulated time: 1,000 calls/s for 2 s, of which a tenth read the busy rows. Each cell is the p99 in ms
of the actor / of the other writers, before and after.

| Other writers | Round trip 0.3 ms | 1.3 ms | 2.5 ms |
| --- | --- | --- | --- |
| 1,000 `add`s a second | 10 / 3, then 4 / 4 | 1,209 / 11, then 14 / 14 | 1,554 / 20, then 28 / 34 |
| The same, read by calls without writes | 4 / 3, then 4 / 4 | 21 / 6, then 15 / 16 | 726 / 9, then 27 / 34 |
| 1,000 inserts and deletes a second in a scanned range | 10 / 3, then 4 / 4 | 1,209 / 11, then 14 / 14 | 1,554 / 20, then 28 / 34 |
| 40 read-modify-writes a second of a row that the actor also updates | 3 / 4, then 2 / 5 | 19 / 39, then 13 / 23 | 581 / 588, then 31 / 1,239 |

With real processes on an idle 32-core VM, 53215fa and ee19c88 ran alternately three times. An asyncio actor under the first load had a p99 of
15, 13 and 41 ms before, and 5, 4 and 6 after. The peak of `arcade` with cached sessions was 214,000, 216,000 and 215,000 commits/s before, and
197,000 (with a disturbed host), 226,000 and 225,000 after. Its p99 was unchanged, but its p99.9 at that saturation rose from about 150 to 200 ms.

**Cost, and what is missed.** The other writers wait for the actor's turns, so their p99 rises to about the actor's. In the last cell
neither design holds the load: each foreign update needs its own turn, and the backlog now falls on them alone. `ExpectedFailureOtherWritersKeepUp` shows that.

**Turns for a whole hot-key queue were tried, and removed.** The runs of one queue shared a token, reserved at their first conflict, and kept the
reservation for their successors. The last cell became 683 / 319, and at best 423 / 385 with turns of 20 to 60 ms. A trace shows why. A foreign update
occupies the row for 13 ms, which is 52% of the time. The actor's 16 pipelined calls take about 6.5 ms, which is 41%. Each change of turns wastes another 13 ms.
Only turns of about 200 ms would hold that load, and they would delay the actor just as long.

At aa33399e, on an idle 32-core VM, an asyncio actor made 1,000 calls/s, a tenth of which read a row that another process added to 1,000 times a second.
In three runs of 10 s, the actor's p99 was 4 ms each time, and the other writer's 4.5, 4.4 and 4.2 ms. The goal is 50 ms.

## Why the last cell cannot meet both limits

**A second attempt failed.** Runs that had waited in a hot-key queue reserved at their first conflict. The last cell became 87 / 835 instead of 31 / 1,235, and after 8 s of load 168 / 3,205 instead of 31 / 4,858.
The actor lost its limit, and the others still fell behind. By those delays, the others complete about 25 of their 40 updates a second in both the short and the long run, so their throughput does not collapse.

The load is at the capacity of the row, by this estimate. A foreign update occupies it for five round trips, or 12.5 ms: the previous write's log and reply, a read, and its own request.
The actor needs three round trips, or 7.5 ms, to learn of that write and to commit, and as long for each further 16 calls of its pipeline. In 50 ms, two foreign updates and 50 calls arrive,
which take at least 25 + 22.5 ms if they form one turn each and no attempt conflicts. Such turns alone make the unluckiest call wait about 50 ms. Any reservation starts with a conflict, which costs another 7.5 to 12.5 ms.
Meeting both limits needs a cheaper foreign update, such as `add` or a message to the actor, which the first three rows show.
