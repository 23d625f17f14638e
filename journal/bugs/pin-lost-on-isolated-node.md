# An idle client lost its snapshot on a node that was cut off

- **Finder:** A model acting as tester, on real processes.
- **Symptom:** The client's node reached no table server for over 60 s. The client sent no request, stayed with that node, and its snapshot expired.
- **Cause:** A `PinRequest` has no reply, and only late requests made the client test its node.
- **Fix:** Each renewal starts a check of the node selector, with an empty read that a node serves only while it is connected to a replica of every
  shard.
- **Tests:** `IdleSnapshotTest` in the simulation scenarios.
- **Cost:** A new field in `ReadRequest`, and one empty read a second from each client that has a pin and knows a second node.
