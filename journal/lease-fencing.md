# Lease fencing

## Problem

The leader is a node without a disk, and the log lives on separate replicas. A paused leader can wake at any time and
append. A replica can restart from an old or empty disk and forget whom it fenced. Prior systems (Neon's safekeepers,
BookKeeper, TigerBeetle) settle the first question. They leave three things open for this design: how a restarted
replica proves that it may vote, how membership changes when candidates hold no configuration, and how a voter's
incarnation is identified.

## What the research added

- Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage" (DISC 2017; abstract read):
  a quorum counts only if no member recovered between its replies. They detect that with crash vectors. We have
  connections, so we get the same fact more cheaply: a connection ends with its process, and the recheck asks each
  voter again on the same connection after the last grant. No incarnation number is needed in a vote.
- Raft's single-server membership change has a known bug when logs diverge (Ongaro's post; read in a secondary
  summary). The recalled fix is that a leader first commits a record of its own term. `LogWriter::can_change_topology`
  requires that `epoch_start` and the previous topology are committed.

## Options

None of these were timed; they were decided by counterexample or by counting round trips.

| Question | Option | Result |
| --- | --- | --- |
| Who replicates | A Raft primary inside the table service | One more hop for each commit, and a second election that stalls commits when a table server dies. Rejected. |
| | The lease holder writes to all replicas | Chosen. |
| Committing the adopted tail | Neon's term history without a record | Saves one sync in an election, but the rule is subtle, and a missing condition showed only in a very large model. |
| | An `epoch_start` record | Chosen. A takeover costs three round trips, one append and two syncs. |
| Replacing a log replica | Reuse its slot with an empty disk at a new address | If the old machine returns, two verified replicas hold one slot and two quorums need not intersect. Rejected. |
| | A new random identity for each disk | A wiped member cannot be "heard" after a power loss, so that case would need an operator. Rejected. |
| | Names, with one-member changes in the log | Chosen. A candidate takes the membership from the highest log among its voters. |
| Restart marker content | The promised epoch and the log position | Wrong guess: a position can decrease when a suffix is replaced, so an older disk can look newer. |
| | Incarnation and a count of durable writes | Chosen. The count only grows, and each start writes a new incarnation to the disk, so a copy from any earlier start differs. |
| Failed write or sync | Roll the replica's memory back and refetch from peers | Needs a second truncation path. |
| | Write the same records again, from memory, to a new file | Chosen. Nothing is acknowledged meanwhile, and a full disk recovers by itself. |
| A stray higher epoch on one replica | The leader stands again | Its conflict index holds uncommitted writes and must be discarded anyway. |
| | The leader releases the lease | Chosen. A warm standby takes over on the same path as in any handover. |

## Rules added during the implementation

- An election among unverified replicas needs all members, and also a quorum of disks that are not known to be
  empty, old or damaged. Without that, two wiped replicas and one stale one would elect a leader and lose commits
  silently. Now the cluster waits for `tillerkv trust`.
- A replica that falls behind the start of the log stores a base record, which replaces its log in one write. The
  first plan, to save the base in the state file only, could leave a diverged suffix attached to it after a crash.
- A refusal that depends on the leader being current must not be sent without a quorum. `session_fenced` for a
  generation that the leader has never seen is such a case: a deposed leader would have fenced a valid session. The
  reply now waits for a batch.
- The shard map and the log membership are one `Topology` message inside a log record, not system rows. A replica
  needs the membership to vote, before any row is readable, and a rebuilt shard needs the map before it has rows.
