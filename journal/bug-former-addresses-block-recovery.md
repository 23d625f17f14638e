# Former addresses blocked the recovery from a power loss

A model acting as tester found it on real processes (model-labelled). Two table servers had moved to other addresses. After a
later power loss, no leader was elected, although all servers were back.

## Cause

Each silent address in `--tables` counted as an absent server that might hold a newer history.

## Fix

The topology records the addresses at which its servers have run, including the leader's spelling of them in `--tables`. Only
other seeds count.

## Test

`FormerAddressesInSeedsDoNotBlockRecovery`.

## Cost

The topology keeps up to 1,000 former addresses. Those given up before the upgrade are unknown. If new log members reuse such
addresses, old copies no longer wait for them.

## What remains

Two dead servers that were replaced without `drain` still block the election until `trust`. A flag for dead servers in the
topology would end that wait. But if those servers later returned and took over the log, copies from the time of their outage
would serve without them, which the guarantees rule out. The copies cannot tell the two cases apart, so the wait stays.
`KnownIssueTwoDeadServersWithoutDrainBlockRecovery` is the expected failure.
