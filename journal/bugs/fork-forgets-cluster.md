# A forked child's `Database` forgot the cluster and its other nodes

Found by a model acting as tester (model-labelled).

- **Symptom.** If the only given node had died, the child got `unavailable`. If the cluster had been created again, the parent got
  `wrong_cluster`, but the child committed to the new one.
- **Cause.** The child connected with only the arguments of `connect`.
- **Fix.** It inherits the cluster ID, the instance ID, the discovered addresses and the commit point. The parent keeps two copies of
  each value that is not atomic, so one is complete at any fork.
- **Test.** `tests/cluster/test_forked_client.py`.
- **Cost.** One more copy of the commit point whenever it advances. Not measured.
