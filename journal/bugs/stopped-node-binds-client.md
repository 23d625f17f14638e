# A node that had stopped serving bound new clients to its cluster

Found by a model acting as tester (model-labelled).

- **Symptom.** A new client's first address was a node that had left its cluster, or had survived its erased table servers. Every call failed
  with `wrong_cluster`, although the other addresses served: 10 of 10 clients.
- **Cause.** The client took its instance from that node's `Hello`. The node refused only the requests that followed.
- **Fix.** The node's `Hello` has the refusal. A `Database` without an instance closes that connection, and continues as if the node were down.
  A client that has an instance keeps it. Status requests are unchanged. All 10 clients now read from the later cluster.
- **Tests.** `test_new_client_skips_surviving_node_of_recreated_cluster`, `OnlyNewClientSkipsNodeThatHasLeftCluster`.
- **Cost.** One optional field, which earlier clients ignore. A new client learns no other addresses from such a node.

**Present tests.** Since 884370dd every server has a generated cluster ID, and no node leaves its cluster.
`test_new_client_skips_surviving_node_of_recreated_cluster`.
