# A server never joined through a seed that was itself joining

A model acting as tester found it on real processes (model-labelled). A new table server started together with nodes and table
servers that named only it in `--tables`. It joined, and they did not.

## Cause

A server without a log passes the addresses of the log members only in a handshake. It knew none at that time, and the connection
stayed open.

## Fix

Until a process has a topology, it reconnects once a second to each such server that has joined a cluster.

## Test

`ProcessesJoinThroughSeedWithoutLogThatJoinsLater`.

## Cost

None.
