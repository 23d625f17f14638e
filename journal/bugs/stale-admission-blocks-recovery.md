# Stale admissions blocked the recovery of three intact disks

A model acting as tester found it on real processes (model-labelled). Only member c stored its vote in an interrupted recovery election.
It stayed down, and `trust` on a and b restored the service. After a further power loss all three started, and elected no leader until a
second `trust`. No data was lost. It was a regression of the rule that [no replaced disk is intact](replaced-disk-counts-as-intact.md).

## Cause

The election after `trust` did not know c's promise, and drew its epoch from the same range as the interrupted one. If it drew a lower
one, c's admissions stayed undecided. They named IDs that a and b had erased since, so both disks passed for replaced.

## Fix

A recovery election that lacks a member's pre-vote skips a further 975,000 epochs. That exceeds 15 interrupted elections by all members,
and about 30 on average, so its first commit decides their admissions. No rule for votes, disks or commits changes. A candidate may use
any epoch above its voters' promises, and the random gap already produced this order in half of the runs. The whole gap stays below
the step of 2^20 that `validate_epoch` always accepts.

| Option, rejected by reading | Why not |
| --- | --- |
| Match admissions against erased IDs too | The original of a copy can still run under such an ID, be trusted and commit. The copy would then be intact without those commits |
| Ignore admissions if no disk has lost its state | The originals of two admitted copies and a lagging third member would elect a leader without the copies' commits |

## Test

`RecoversAfterFifteenInterruptedElections` reads `no_leader` without the fix. The tester's script passes 10 of 10 runs with it.

## Cost and what remains

Epochs after `trust` are about a million higher.

The absent member's epoch could still be the higher one, as after 60 interrupted elections. No finite gap exceeds every unknown promise.

## The second fix

Each binding now names the last epoch of the log that its election may adopt, and the election fails rather than adopt a later one. A binding is also decided once
the adopted log has a *committed* record of an epoch above that one.

Proof: let the binding's election have epoch E, and let the committed record have epoch Z, with `max_adopted_epoch` < Z < E. The log of E lacks that record. If E
ever committed, two different logs would be committed, whatever the present election does. The other rules exclude that, so E commits nothing, and has excluded no disk.
The second option above differs: it has no committed record as evidence.

`BindingsBeyondEpochGapBlockNoRecovery` reads `no_leader` without it. The Spin model does not contain this rule. At cluster version 3, a binding lacks the epoch, and
still relies on the gap: a replica of 0.3.0 would replace the entry of an earlier election for the same disk, and so could lower that epoch. A model found that by reading (model-labelled).
That rule was removed once no server ran beside 0.3.0.
