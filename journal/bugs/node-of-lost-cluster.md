# A surviving node of a lost cluster held its clients until their timeout

A model acting as tester found it on real processes (model-labelled). The table servers were erased and initialized again, and one
node kept running. `restore` connected to it first, and failed with `no_leader`.

## Cause

The node kept accepting requests, although all table servers refused its instance.

## Fix

While servers of another cluster answer at the addresses of a quorum of its log members, a node refuses requests with
`wrong_cluster`, and says that it must be restarted.

## Test

`NodeWhoseLogMembersBelongToLaterClusterRefusesClients`.

## Cost

None.
