# Bugs known from the refused changes

CI refused a set of features and speed work that followed 7d41fee, and it does not land. Only its final files were available, without
the commit messages. A model read its changelog, its journal and the names of its tests for bugs that 7d41fee has too, so this list is
model-labelled. It is ordered worst first, and holds no loss or wrong answer. A fixed bug has its own `bug-*.md`; the README lists the open ones.
[reported-stalls.md](reported-stalls.md) has the verdicts on the order under overload and on the slow log member.

| Bug | Evidence there |
| --- | --- |
| Each new leader restarts the timeout after which a table server is dead, so frequent elections prevent every rebuild | No rebuild for 6 minutes on separate machines |
| Short snapshots make a copy read each chunk 16 more times, and displace a long snapshot | 656 reads for 41 chunks in a test |
| After a log replica's erasure, transfers fill the new leader's link, and it is deposed | Most simulated takeovers with limited links took two or more epochs |
| A replica drops its bound disk ID after many unverified restarts | Two scenarios |
| No transaction starts while cached sessions use all credits | Three calls in a row failed at their timeout in the simulator |
| Under overload, a transaction that has waited yields to all newer ones | Stalls of 10 to 16 s under forced suspicions; not fixed there |
| A leader that drains the backlog of an outage hands over as too slow | Three elections for each retry storm |
| A leader announces a backlog from a single sample, which blocks the handover of a slow leader | 4 of 10 slow leaders were replaced |
| A drain whose only target is full never ends | Two planner tests |
| Reads fail under a limit of 1,024 open files | A store with many tables |
| `init` fails although it created the cluster, if the first election reaches a member before the command | Seen once |
| A client that moves from a silent node to one that is cut off starts its probes again | Snapshots of 503 to 562 ms in 23 of 720 simulated partitions |
| A log member catches up slowly under load, and a second fault then stalls commits | 65 s after an absence of 15 s; not fixed there |
| A full log disk cannot be trimmed; the delay before a shard merge restarts with each lease | Not fixed there |
| An expired certificate passes readiness; `status` fails on a path that is not UTF-8; keys with a long common prefix never split; `close` keeps threads; a call inherited through `fork` hangs; a cancelled `run` has no outcome | Its changelog; testers found these too |
