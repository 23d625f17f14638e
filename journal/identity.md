# Identity of disks, clusters and histories

## Problem

Random crashes and partitions lost nothing, but three operator procedures did, each reproduced on real processes.

| Procedure | Result | Cause |
| --- | --- | --- |
| Pause `a`, start another `a` on an empty disk, commit on it and `b`, then run only the old `a` and `c` | An acknowledged commit is gone | Quorums counted names. The old `a` had never restarted, so it was still verified |
| Create the cluster again under the same `--cluster-id`, restore, commit a transaction that was left open | Two players hold one sword | Its snapshot version meant something else in the new log |
| Start A, B and C from copies taken before D and E replaced A and B | Old values, reused versions | It looks like a power loss, and the three answered before D and E did |

The simulator missed the first two because a name had one machine and a run had one cluster. The third was a known limit.

## Disks

| Option | Why not, or why |
| --- | --- |
| Refuse a known name on an unknown disk until an operator confirms | Replacing a disk must stay automatic |
| One ID for each directory, bound in the topology | A copied directory has the same ID, and the same schedule loses the commit (`OriginalOfCopiedDiskFormsNoQuorum`) |
| Bind the process incarnation | After a process restart a replica could not count until both others had stored a record, so a restart beside one dead member would stop commits |
| **A new ID at every unverified start, added to a short list** | Chosen |

A start that the restart marker cannot verify must catch up anyway, and catching up already needed a quorum of the others. So
binding the new ID costs one record and no new condition. The earlier IDs stay in the list, because after a power loss of all
members nobody can commit a binding before the election. The marker is tied to the log's directory: otherwise a copy on the
same machine is verified by its original's marker.

The first design replaced one disk by another in a single record, on the argument that the new disk is unverified until that
record is committed. That fails when the "new" disk is a replaced one that returns, still verified: {old, b} and {new, c} are
both quorums. Hence two records, revoke and bind, which are two ordinary single-member changes. `tests/model/disk_replacement.pml`
assumes that every disk is verified, holds with both records (4.7 million states), and fails without the binding, without the
revocation, and when the binding does not wait for the revocation's commit. It also needs no list of retired disks: one that
returns while its successor is down is admitted like an empty one, after it has caught up. That matters when a server once
starts before its volume is mounted.

The normal election has no new message and no new sync: the IDs arrive in the handshake. A replica now saves its state when a
topology is committed.

This design let a disk count under any ID in its list, which lost commits; see [bugs/readmitted-disk.md](bugs/readmitted-disk.md)
and [bugs/copy-in-recovery-election.md](bugs/copy-in-recovery-election.md).

### A lease without a commit quorum

The simulator then found a permanent stall under tolerated faults. Disk `a` was erased and revoked, and all members lost power.
The election verified `b` and `c`, the leader appended the binding of `a`, and `b` lost power again before the commit. Both `a` and
`b` now needed a commit to be verified, and only `c` counted. Another election with all three members resolves that state, but the
leader kept its lease: it had marked every voter as verified by the election, although it verifies only the bound ones, so `a`
renewed the lease once its binding was in the log. Only a voter that the election verifies now has that mark. This only removes
replies from the lease's quorum; commits and elections count as before, so the Spin models are unchanged.
`RecoversFromPowerLossOfMemberWhileBindingIsUncommitted` has the schedule.

## Clusters

`init` generates an instance ID. Each process binds to one for its lifetime, and `Channel` compares the two on every frame.
Checking only the handshake is not enough, since both ends can be unbound then: a node starts before `init`, accepts an old
client's commit, and forwards it after joining. So an unbound server refuses bound peers, and a process repeats its `Hello` when
it binds. Putting the ID into every request instead would have needed a check in each service, and would miss the next one.

Servers do not take the ID from whoever connects, because an old client would then capture a new node. They take it from a log
replica's topology, and prefer a quorum or a held lease to the first answer. Clusters created before this
change share the ID 1: generating one in the first new epoch would have bound processes to an uncommitted value, and every
later cluster differs from 1 anyway.

## Old copies

No protocol can distinguish old copies from a power loss while everything that knows better is silent. The question is how long
to listen.

| Option | Effect |
| --- | --- |
| Wait for every known server | One dead shard server blocks the recovery from a power loss, which is a tolerated failure |
| Wait a fixed time | Wrong whenever D and E take longer, although the configuration names them |
| **Both** | Wait without limit if the absent known servers could form a quorum; otherwise 5 s if one is absent, and 2 s for servers, nodes and clients that the copies do not know |

D and E knew less than expected: after a reboot a replica announced only its log's base as committed. It now saves the commit
point of each topology. Shard replicas report their applied point, and clients their newest point, in the handshake.

To find a fork later, two committed points must contradict each other. Both histories tended to use the next epoch number, so
positions alone matched. An election without a verified quorum now skips 1,000 to 65,000 epochs at random, and records its
`epoch_start` in the topology, which outlives trimming. The cost is large epoch numbers after a power loss.

A fork stops both sides, since only the operator can say which commits to discard.

## Replaced seeds

A table server now also connects to the members in its stored log and rows, and every handshake between servers carries the
members' addresses. A node stores nothing and nobody connected to it, so the topology lists the nodes, and the log members
open a handshake to each absent one every second.

## Tests that had to change

`CandidateDoesNotCountVoterThatForgotItsGrant` held back all records to the third replica while the second was verified. That
verification now needs a record on the third, so the test holds them from the verification on. It still fails without the recheck.
`ElectionFindsMemberThatOnlyLostLogsNamed` passed without the search that it tests, because a handshake named the member; it
now runs without those addresses.

Four safeguard tests stopped detecting their removed rule, because the new rules prevented the same loss. In two, the client or
the rows reported the missing commit, so the scenarios now remove these witnesses. The other two rules had become redundant: the
commit of the binding is a confirmation after the restart, and it follows every record that was in flight then. The separate
confirmation round is gone, and `verify_confirmation` now removes the wait for the binding. `verify_whole_log` has no schedule
left that it alone prevents, and its switch is gone.
