# Admissions of an unreleased build block a recovery election

A model acting as tester found it on real processes (model-labelled). Servers of the unreleased a08d667 stopped between the votes and the
`epoch_start` of a recovery election, and started again with a later build. Three intact disks elected no leader.

## Cause

That build stored admissions without a disk ID, and no disk [descends from](replaced-disk-counts-as-intact.md) the ID 0.

## Decision

Not changed. Such an admission does not say whether it admitted this disk or a copy that has since committed, so letting 0 match every disk
would restore that loss. No release stores admissions. On real processes, `tillerkv trust` on two members restored a healthy cluster.

The `LogState` of 7d41fee ends at field 12, and that of 05028c2 at field 8. Admissions are field 15, and only a vote request adds one, so the upgrade of a released store creates none without a disk ID.
