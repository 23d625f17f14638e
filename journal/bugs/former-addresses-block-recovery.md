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

## No safe fix is possible for the rest

Two dead servers d and e that were never drained still block the election until `trust`. Take two runs. In the first, the members a, b
and c lose power at time T. In the second, their disks are copied at T, d and e return and replace a and b, the cluster commits, and only
the copies start. Disks and input are equal, whatever the topology records about the outage of d and e. The guarantees forbid service in
the second run, because the copies name the current members, so the first waits too. Only barring a server that was once dead from the log
would exclude the second run, and the log could then not be repaired with it.

`KnownIssueTwoDeadServersWithoutDrainBlockRecovery` is the first run, and `CopiesWaitForDeadServersThatHaveSinceTakenOverLog` the second.

**Present tests.** `RecoveryWaitsWhileAllOtherServersAreAbsent`.
