# An outage of the log made all standbys discard their history

Found by a model acting as tester (model-labelled).

- **Symptom.** Two log replicas restarted after 4 s, or all three paused. Every open transaction then failed with `transaction_too_old`,
  although no node had failed.
- **Cause.** Without a quorum no node is eligible, so the leader published an empty list of standbys. A node that saw no list discarded its
  state after 2 s.
- **Fix.** A leader without a quorum keeps its list. A node discards its state only while a leader serves without naming it. After an
  outage, nodes without a history start their elections 400 ms later.
- **Test.** `LogOutageTest`, with nine nodes.
- **Cost.** If the leader and both standbys die during an outage of the log, the next election takes 400 ms longer.
