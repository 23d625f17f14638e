# Concurrent reads of a copy lost open snapshots on slow links

- **Found by:** A tester, which is a model, on real processes (model-labelled). A regression of 7e0daf1.
- **Symptom:** With 15 snapshots of cleared rows, drains at 40 Mbit/s omitted snapshots, whose reads then failed with `transaction_too_old`.
- **Cause:** The copier estimated the replies from the newest snapshot, which was empty. 15 replies of 1 MiB then made each other time out.
- **Fix:** Each concurrent read carries its share of 1 MiB, and the source withholds larger changed rows. The copier then reads the snapshots in turn.
- **Test:** `CopyTrafficTest.SendsClearedRowsOnceForAllSnapshots`. In one run of the tester's script, a drain took 21 to 24 s and sent 105 to 113 MiB, about as at a08d667.
- **Cost:** One more round trip, and one more read at the source for each snapshot of such a chunk. A read that a shard split divides carries no limit.
