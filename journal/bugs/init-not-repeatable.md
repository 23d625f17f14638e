# An interrupted or concurrent `init` left an unusable cluster

A model acting as tester found it on real processes (model-labelled). After a power loss during `init`, its repetition failed with
`wrong_cluster`, or no leader was elected. Concurrent commands split the servers between instances. `init` also failed if the
first election reached a member before it.

## Cause

The instance ID, the first record and the intact state were three writes, and the record was announced before it was durable. Each
command generated its own ID and sent it to all members at once. A member with a promise refused the record.

## Fix

The record is written first, recovery derives the state from it, and it is announced only when durable. A command first
initializes the member with the lowest name, and continues with the record that this member reports. Any member without a log
accepts it.

## Test

`InitializationIsRepeatableAfterPowerLossAtAnyTime`, `InitializationAcceptsMemberThatHasVotedInFirstElection`,
`test_concurrent_commands_create_one_cluster`.

## Cost

`init` takes one more round of requests.
