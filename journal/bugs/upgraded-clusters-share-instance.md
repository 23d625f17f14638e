# All upgraded clusters had one instance ID

A model acting as tester found it on real processes (model-labelled). A client of one cluster that 0.1.0 had created reached a
node of another. It read that cluster's rows, or stopped it with a false fork.

## Cause

A topology without an instance ID stood for the ID 1, and nothing replaced it.

## Fix

The first election after the upgrade is a recovery election, and its `epoch_start` carries a generated ID below 2^36; `init`
generates only higher ones. A process with the provisional ID 1 adopts such an ID once it is committed, under the rules for
joining a cluster. Until then it serves no client that has one.

## Test

`ClustersCreatedWithoutInstanceIdRefuseClientsOfEachOther`, `ServerThatMissedGeneratedInstanceIdRejoins`.

## Cost

An earlier release cannot run beside this one in such a cluster. Two clusters that have both had no election since the upgrade
still share the ID.
