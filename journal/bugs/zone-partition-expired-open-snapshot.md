# A partition of one zone expired an open snapshot

Found by a model acting as tester (model-labelled).

- **Symptom.** A node and one table server were cut off together for 70 s. A client of that node kept reading its snapshot, and got
  `transaction_too_old` when the partition healed.
- **Cause.** The client's probe asked only whether its node reached a replica of each shard. That replica received the pins, but no leader
  could log them.
- **Fix.** The probe also fails while the node reaches no quorum of the log, so the client moves. Older clients do so too.
- **Test.** `IdleSnapshotTest.OutlastsPartitionOfItsNodeTogetherWithOneTableServer`.
- **Cost.** While the log has no quorum, clients with open snapshots probe other nodes, with a backoff.
