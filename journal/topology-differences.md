# Topology differences

## Problem

Every change appended the whole topology to the log, sent it to every follower, and had each log member broadcast it to every process.
With 2,800 shards on 700 servers that is 191 kB, or about 650 MB for one change with 200 nodes, up to four times a second. A log replica
also kept each topology of its log in memory, which a long retention multiplies.

## Decision

A difference is an edit script over each long list: insert, skip, keep. Keyed updates (by shard start or server name) would need a rule for order and
removal in each list. The script is right for any two lists, and every other field travels whole, so a new field needs no code.
Starting one move in that topology takes 156 bytes (`topology_benchmark`).

The first record, bases, recovery elections and changes of the cluster version hold whole topologies, as all records of earlier releases do.
Recovery reads the records before it knows the base, so it resolves the differences afterwards. A replica keeps the 4 newest topologies and every 32nd whole.

## Not gained

Each receiver still copies and validates the whole topology, and a shard replica stores it whole. The commit thread computes the difference, so its
time still grows with the shards. `append_topology` took 13 ms and `receive_topology` 7 ms, against 7 and 4 ms with whole topologies on a less busy machine.
