# Which servers must return after a power loss

## Problem

A recovery election refused to proceed while two table servers were absent, because they might be a quorum of newer log members. With hundreds of
servers, some always stay off, so every power loss needed `trust`.

The first guess was to delete the check, since rolling back every log disk is outside the failure model. But one old disk is enough. Let the log move from
`{a, b, c}` to `{c, d, e}` while `a` is down. Later `b` is erased, and `c` is restored from an old copy. If only `a`, `b` and `c` return, all members of the
first topology vote, two of them look intact, and just one current member has lost state.

## Options

`tests/model/power_loss.pml` tries every subset of eight servers after two such moves.

| Rule | Result |
| --- | --- |
| All members, and any other servers | Loses commits |
| All members and most others, which report nothing about the members | Loses commits. In the product they report their last flush, which can precede the move |
| The others store each change of the members when they hear of it | Loses commits if the returning majority was cut off during the move |
| A change also stays joint until half of the others have stored it | Loses commits if an erased server counts in the majority |
| Only servers on their bound disk count | Holds, in 3.4 million states. Chosen |

The model rolls back at most one disk, of a first member. Rolled-back witnesses in addition could complete a wrong majority.

A former member is a witness too. That replaces the rule by which it marked its own log as lost 20 ms after seeing a newer topology: the
scenario for that rule passed with the rule disabled.

## Cost

Each table server saves its state once per change of the members. A change stays joint for up to 500 ms more, until the next shard status, and for as
long as most other servers are down. With fewer than five other servers the new rule permits nothing that the earlier one did not, so no change waits there.
Three members without their only two other servers still wait: that input equals the example above.

In one run with 15 table servers on one machine, four of which stayed off, the first commit came 5.6 s after the restart; 5 s of that is the wait for
reports. The power loss was SIGKILL and the removal of the restart markers. The largest simulated cluster has 43 table servers.

## The rules of a recovery election

An election without a verified quorum needs the votes of all members, a quorum of them with intact disks, or of a quorum of
verified and trusted ones. Its `epoch_start` binds their new disk IDs. It verifies none of them until every voter that can count
in the previous topology has stored that record, so the original of a copy finds no quorum. Each voter stores which disks the
election may bind. Until the adopted log has reached that epoch, no other disk of those members counts as intact, and no verified one counts beside a trusted one.

The disks of former log members can look like a cluster after a power loss. The other table servers therefore act as *witnesses*: each stores how many
changes of the members were committed, and a change ends only once half of them have. Without `trust`, the election is refused if a witness reports a later
change, or if any server or client reports a later commit. It needs replies from most witnesses, unless the absent ones are fewer than a log quorum, and it
waits 2 s for reports, or 5 s while a server is absent. An address in `--tables` at which the cluster has never had a server counts as an absent witness.

Such an election skips up to 65,000 epochs at random and is recorded in the topology, so that any later commit of another
history proves a fork. If `trust` lets it proceed without a member, it skips 975,000 more,
to exceed the epochs of interrupted elections that only this member has stored.
