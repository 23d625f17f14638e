# The documents of 0.3.0 contradicted each other

A model acting as tester listed 30 contradictions between the manual, the headers, the changelog and the requirements; the list is model-labelled.
The cause was that a fix or a limit was written on one page only. Each was decided by reading the code. No test compares prose.

## The product was wrong, and is fixed

| Contradiction | Resolution |
| --- | --- |
| `purge` returns once no file holds a cleared value, but could succeed while one did | It [waits for unreadable files](purge-skips-unreadable-files.md) |
| A replica with a damaged disk does not vote, but damage in an old log segment went unnoticed | A log replica [verifies and repairs its log](old-log-damage-stays-unrepaired.md). Damage still goes unnoticed until that daily pass or a read |
| `scrub` verifies the files of all replicas, but omitted the log | It includes the log |
| The end of `asyncio.run` waits for commits, but a failure left exit status 0. All clients have the same operations, but blocking Python has no `concurrency` | The [exit status is 1](unseen-failure-exit-status.md). The page on transactions now says that it notes the differences |

## The promise stands, and the product does not keep it yet

| Contradiction | State |
| --- | --- |
| An election takes at most 10 s and a dead log minority is tolerated, but after most log replicas reboot, one dead one blocks it until `trust` | Open. [No rule can tell](../power-loss-recovery.md) that state from one in which the log has moved |
| The cluster resumes by itself after a power loss, but many interrupted recovery elections can make it need `trust`. The architecture page named only the log replicas | Open. That page now has the whole rule. The rule itself became stricter than 0.3.0 promised, to stop [a loss of commits](recovery-ignores-added-servers.md) |
| A slow function no longer starves, but can conflict until its timeout | Open. The changelog now names the exceptions |
| Unawaited asyncio work cannot commit half of a transfer, but a missing `await` can in every language | [Partly fixed](blocking-block-ignores-timer.md). Open for an explicit `commit()`, and in the other languages |
| No tolerated fault ends a renewed lease, but a fast clock shortens the TTL | [Fixed for the leader's clock](fast-leader-clock-ended-leases.md). Open if most nodes' clocks are fast |
| The loss of a cluster costs about a second of commits, but during the copy of an import it cost all later ones | [Partly fixed](uncopied-import-blocks-later-versions.md). Open for the imported range, as the page on imports now warns |
| Service continues after the loss of a zone, but reads at old versions could wait | Open, after two earlier outages that overlapped |
| The game keeps running at 3 TB, but only 303 GB is verified, and a takeover took 31 s where the README gave 1.2 s | Open. The README and the performance page give 31 s, and 3 TB stays unproven |

## A description was wrong or incomplete

| Contradiction | Resolution |
| --- | --- |
| The known issues said that all but one only delay or fail calls, and the README named a wrong answer | There is one list, in the README, with losses and wrong answers first |
| A commit counts as saved once acknowledged "and only then", but the guarantees omitted those words, and an unacknowledged commit may take effect | The words are restored. Such a commit does not count as saved until its outcome is known |
| A client can always learn an outcome, but `delete_client` and a restore discard outcomes | The guarantees say "always" again. Both are requests to discard state, and are named there |
| Snapshot reads work during an election, but a plain `snapshot()` needs the leader, and reads wait after a power loss | The promise is about committed versions, so the guarantees name the calls that choose one. A plain snapshot must learn the newest version. The wait after all replicas restart is still open |
| Snapshots survive the replacement of any replicas, or only the 16 oldest | The limit is real, and the changelog now states it |
| A read in progress fails the commit, or the commit waits for it | Only an explicit commit in C++ waits, as the manual now says |
| Every timeout defaults to 30 s, but some calls have 1 s or none | The manual lists them. A watch has none in C, Go and C# |
| Any retryable error allows another `commit`, but a decided commit repeats its result | After a rejection the transaction must run again. Another `commit` helps only after a refusal, and a caller's sequence has no retryable error |
| A session's commits take effect in order, but concurrent calls have none | The order is that of submission, which only a cache fixes for concurrent calls of `run` |
| A dropped session keeps its owner, but destroying it closes it, and `close` releases the ID | Destruction ends the session without a release, so that a failing engine's actors stay listed. The manual and `database.h` say so |
| The log's retention sets how far a reader may lag, but `purge` trims it | The pages on the change feed and on gaps name `purge` |
| An archive has no retention limit on its reads, but must read an import within the retention | A late read leaves a gap in that range, and does not fail the writer, as the table of gaps says |
| Reading the log and restoring need the admin role, but a prefix restore does not, and the change feed named no role | Only system rows need it. The table of roles names the feed and the prefix restore |
| A drain needs three remaining servers, but the procedure for lost shards drains three and adds none | A forced drain of a shard without a working copy skips that check. The procedure now adds servers first, for the refill |
| A disk is replaced by a start with an empty directory, but a new log directory needs `--accept-empty-log` | The procedure names the option |
| A failed check exits with 1, but that of `chaos` with 3 | The table of exit codes says so |
| The default log retention is at most four times the memory, which the option's help omits | The limit is real, and the sizing page has it. The help still omits it |
| Full disks fail a commit, or clients resend it until its timeout | It fails at once, unless an earlier copy may have taken effect. The runbook was wrong |
