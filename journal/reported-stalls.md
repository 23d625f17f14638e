# Stalls that were reported under full load

A model tried to reproduce four reported stalls in the simulator, so these verdicts are model-labelled. The simulator has no CPU limit, and
none of the original runs at 60,000 commits/s was repeated. Each test passes, and the program is unchanged.

## A transaction that has waited yields to newer ones, for 10 to 16 s

**Reproduced; it is the documented [order under overload](../src/node/admission_queue.h).** With 12,000 transactions in 6 s and a timeout of 4 s, 9,567 committed, 2,431 got
`overloaded`, and 2 were in flight at their timeout. No call took over 4,004 ms. The wait is bounded by the caller's timeout, and by nothing shorter.
Arrival order would start only transactions that are about to expire ([retry-storm.md](retry-storm.md)). Test: `AdmissionOrderTest`.

## A log member catches up slowly, and a second fault stalls commits

**Reproduced only with a slow link; it is [documented](../docs/operations.md#tillerkvloglag).** A member missed 3 s of a load of 2 MB/s, six times what the leader kept
in memory. A second member was killed 1 s after its return. In 13 seeds:

| The first member's link | Slowest commit |
| --- | --- |
| Unlimited | 3 ms at most |
| 1.25 times the load | 2.6 s at most; the transfer of its backlog alone takes 2.2 s |

At that ratio, catching up takes four times the absence, which would fit the reported 65 s after 15 s; the bottleneck of that run is unknown.
One lagging and one dead member of three exceed the tolerated failures. Tests: `LogCatchUpTest`.

## Snapshot reads stalled for 5.3 s in a one-way partition

**Not reproduced.** The report predates 499de5f, which applied the failure detector to nodes and reads. Each server in turn lost its outgoing or its incoming
traffic, with and without that of the client, while writes continued. In 576 such partitions of 2 s, the slowest `allow_stale` snapshot with its read took 305 ms.
Test: `PartitionLatencyTest.SnapshotReadsContinueInOneWayPartitionOfAnyServer`.

## Sessions reopened for 27 s after three nodes failed

**Not reproduced at a smaller scale.** A session survives the loss of its node; the benchmark opens new ones by choice. In that run, 150,000 actors did so
twice, on the machine that ran the whole cluster. In 24 seeds with 2,000 cached sessions without rows, and 3 of 5 nodes killed, an existing session
committed and all reopened within 128 ms. So no timeout or backoff explains the 27 s; the probable cause, CPU time, remains unprofiled.
Test: `PartitionLatencyTest.SessionsCommitAndReopenAfterLossOfThreeNodes`.
