# Which servers must return after a power loss

## Problem

A recovery election refused to proceed while two table servers were absent, because they might be a quorum of newer log members. With hundreds of
servers, some always stay off, so every power loss needed `trust`.

The first guess was to delete the check, since rolling back every log disk is outside the failure model. But one old disk is enough. Let the log move from
`{a, b, c}` to `{c, d, e}` while `a` is down. Later `b` is erased, and `c` is restored from an old copy. If only `a`, `b` and `c` return, all members of the
first topology vote, two of them look intact, and just one current member has lost state.

## Options

`tests/model/power_loss.pml` changes the members, with added servers and with `resize-log`. Each server is then absent, or returns with an intact, empty,
old or damaged disk. The current members keep a quorum of intact disks.

| Rule | Result |
| --- | --- |
| All members, and most other servers, which store each change as witnesses (0.3.0) | Loses commits with added servers, after a resize, with old witnesses, and with a lagging member |
| All members, and all other servers but one | Loses commits if the log has moved to added servers, and a member is empty |
| All members on their bound disks, and any other servers | Loses commits if most former members are old copies, although they list the absent current ones |
| Both, and a member stores a change in its state before it acknowledges it | Holds, in up to 2.2 million states. Chosen |

A majority of the old members acknowledges each change. If all of them return on their bound disks, and only a minority is old, one reports it, whichever
other servers are absent. The wait for the other servers covers most cases beyond that limit.

## Inputs that no rule can tell apart

In each row, the servers that run have the same disks, options and messages in both runs. The copies are made at time T, when the members are a, b and c.

| Servers that run | First run: power loss at T | Second run: a stops at T, and the cluster continues | Choice |
| --- | --- | --- | --- |
| a, an empty b, c | b loses its disk | The new servers d and e replace a and b. b is erased, and c is restored from its copy | Wait |
| a, b, c and all others but d and e | d and e stay down | d and e replace a and b. All but a are restored from their copies | Wait |
| a, b, c | Nothing else | The new servers d and e replace a and b. b and c are restored from their copies | Resume |
| a, b, c and all others but d | d stays down | d replaces b, and only c and d store that. All but a are restored from their copies | Resume |

Waiting in the third row would make every power loss need `trust`, and in the fourth every one after which a single machine stays down. Their second runs
need old copies of most disks of one membership, which the guarantees exclude. The model shows them with `WITHOUT_LISTED_MEMBERS` and `WITHOUT_INFORMED_MEMBERS`.
Refusing the changes of the second runs would keep a cluster from replacing dead machines.

## Cost

Two situations that 0.3.0 resumed by itself need `trust`, if no verified quorum exists: a member has an empty or replaced disk, or two table servers stay
down, dead ones included until they are drained. The first occurred in 61 of 600 simulator seeds, which combine disk losses and power losses on purpose; the
simulated operator then trusts the intact members. A damaged log needs no `trust`, because its state still reports a change.

Each member saves its state once more for each change of the members. From cluster version 4 on, a change no longer waits for the witnesses.

## The rules of a recovery election

An election without a verified quorum needs the votes of all members, a quorum of them with intact disks, or of a quorum of
verified and trusted ones. Its `epoch_start` binds their new disk IDs. It verifies none of them until every voter that can count
in the previous topology has stored that record, so the original of a copy finds no quorum. Each voter stores which disks the
election may bind. Until the adopted log has reached that epoch, no other disk of those members counts as intact, and no verified one counts beside a trusted one.

The disks of former log members can look like a cluster after a power loss. Every table server therefore acts as a *witness*: it stores the highest number
of changes of the members that it knows. Without `trust`, the election is refused if a witness reports a later change, or if any server or client reports a
later commit. It needs every member on its bound disk, and fewer absent servers than the smallest quorum that the log can have. It
waits 2 s for reports, or 5 s while a server is absent. An address in `--tables` at which the cluster has never had a server counts as an absent server.

Such an election skips up to 65,000 epochs at random and is recorded in the topology, so that any later commit of another
history proves a fork. If `trust` lets it proceed without a member, it skips 975,000 more,
to exceed the epochs of interrupted elections that only this member has stored.

## A second look at the two waits

Neither wait can be removed without losing commits in a run that has at most one bad disk among the current members.

| Wait | Expected failure | Run with the same input, which serves an overwritten value without the rule |
| --- | --- | --- |
| An empty member | `ResumesByItselfWithEmptyMember` | `EmptyMemberProvesNothingAboutAddedServers` (`safeguard_bound_member_disks`) |
| Two absent servers | `ResumesByItselfWithTwoAbsentServers` | `CopiesWaitForDeadServersThatHaveSinceTakenOverLog` (`safeguard_absent_quorum_with_dead_servers`) |

Four further sources of evidence were considered, by reading only.

| Evidence | Why it proves nothing |
| --- | --- |
| One member is still verified, as in the earlier script of the dropped disk ID | It takes the part of a in the first row: it was cut off at T instead of stopped. The other two acknowledged the change |
| Five members, of which one is empty | Three acknowledge a change. The empty one and a minority of two old copies are three |
| The absent servers are recorded as dead | They returned after T. The copies predate every record of that |
| Every server is present, and the topology lists only the members | Servers that were added after T are in no topology of T, and need not be in any `--tables` |

`RecoveryWaitsWhileAllOtherServersAreAbsent` therefore stays. The simulator's operator now runs `trust` only if the election names a member whose log the simulator has
removed or replaced, and erases a log that reports a fork only if a copy of it has run. Any other report ends the seed without progress.
