# One isolated node ended an owner lease behind a load balancer

Found by a model acting as tester (model-labelled).

- **Symptom.** An engine reached the nodes only through one proxy address. The node behind its renewal connection was cut off. The engine
  kept committing, but lost its lease after one TTL.
- **Cause.** The renewer opened at most one path to each address, and the isolated node kept that one alive.
- **Fix.** An address at which a node with another address answers counts as a proxy. While no path works, each round opens two more paths
  to the proxies. A working path closes the others to its address.
- **Test.** `OwnerLeaseTest.LeaseBehindLoadBalancerOutlivesPartitionOfItsNode`.
- **Cost.** During an outage, such an engine holds up to 14 renewal connections, as it already did in a large cluster.
