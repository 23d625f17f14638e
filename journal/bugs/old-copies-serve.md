# Old copies of a whole log membership can serve

A model acting as tester listed it from the records of the project (model-labelled). They elect a leader, return old values and
reuse versions.

## Cause

They look like a cluster after a power loss. Three cases had evidence that went unused:

- Each drained server excused one silent seed, even a seed that named a current member.
- Copies from before the first election repeat its epoch, and left no recovery point, so that fork was never detected.
- A running node or shard server reported only the commits in the log's periodic notices, not the later ones that it had acknowledged or
  applied. A model found this case in the simulator.

## Fix

A silent seed is excused only if the topology records its address. Every recovery election, including the first election, writes a
recovery point with a random tag. Nodes and shard servers report the newest commit that they have seen.
See also [undetected-forks.md](undetected-forks.md).

## Test

`DrainedServersExcuseNoUnknownSeed`, `ForkByCopyFromBeforeFirstElectionIsDetected`, `SurvivingProcessTest`.

## Cost

A seed at which no server of the cluster has ever answered counts as an absent server.

## No fix is possible for the rest

Take two runs. In the first, all machines lose power at time T, and restart at a later time U. In the second, all volumes are copied at T,
the cluster commits further and stops, and at U only the copies, new nodes and new clients start. The candidate and its voters have the
same disks, clocks and messages in both runs, so they act alike. The guarantees say that service resumes 2 s after a power loss once all
log replicas are back. The first run therefore serves, and so does the second.

No further write or sync helps, because the copy undoes everything after T. Only state outside the disks could separate the runs, or an
operator's confirmation after every power loss, which breaks that promise. Inode numbers do not: a volume snapshot keeps them,
and a move of the directory, which is supported, changes them. `KnownIssueOldCopiesOfAllMembersServe` is the expected failure.

**Present tests.** `OldCopiesOfAllMembersServe` records the loss, which the guarantees exclude.
