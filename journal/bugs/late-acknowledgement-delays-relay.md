# A late acknowledgement delayed a node's relay

Found by a scenario, after unrelated changes had shifted its timing.

- **Symptom.** A node whose messages no longer reached the leader held its commits for 311 ms instead of 200.
- **Cause.** The leader acknowledged the last bytes at its channel's next tick, 92 ms into the partition. That restarted the node's failure detector and raised its timeout, and the relay delay of 100 ms followed.
- **Fix.** If an acknowledgement was the leader's last sign of receiving, the relay delay counts from it.
- **Test.** `PeerSelectionTest.NodeRelaysBeforeItsClientsLeave`.
- **Cost.** Such a node can relay 100 ms earlier around a leader that is only slow.
