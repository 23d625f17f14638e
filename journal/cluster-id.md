# A configured cluster ID

## Problem

`--cluster-id` was a label. The identity was an instance ID that `init` generated, and that a process without state learned from
whoever answered. Seven expected failures showed both directions of the error: an earlier cluster with the same label captured a node
or an empty table server in four, and the heuristics against that kept a process out of its own cluster in three.

## Options

| Option | Result |
| --- | --- |
| More heuristics: recorded addresses, probes of former addresses, a vote among the seeds | Each fix left a narrower case, because the input does not say which cluster the operator means |
| Configure the instance ID itself | Passes the seven tests. But an operator who erases the disks and repeats `init` with unchanged configuration files creates a cluster that the old clients accept, which 0.2.0 prevented |
| Configure a generated ID, and keep the instance ID in the handshake | Passes the seven tests, and the three tests that create a cluster again under the same ID. Chosen |

The instance ID is now taken from the first topology, with no vote, probe or address check. It only has to stop survivors of an erased
cluster. Two running clusters with one ID are outside the failure model.

## Existing data

The stored instance ID becomes `RANDOM_ID`. Data of 05028c2 has none, and no other random value is on all of its disks, so its ID is the
constant 1. Such a disk also accepts any ID below 2^36: 0.2.0 generated its IDs for these clusters there, and a server may have been down
at the time. It refuses the IDs of new clusters, which are higher.

## Operator commands

`status` and `drain` have no configured ID, and used the first node that replied. They now skip a node whose log members' addresses belong
to another cluster. If the new cluster has other addresses, the survivor cannot know that, so `status` prefers a cluster whose log replies,
and `drain` one that has a leader.
