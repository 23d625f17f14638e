# One full replica limited commits while another was down

- **Found by:** A model, as a developer (model-labelled), by reading.
- **Symptom:** The permitted lag was 256 KiB instead of 32 MiB, which is about 12 MB/s.
- **Cause:** The space credit of the second-best connected replica applied, although only most replicas together refuse commits for a lack of space.
- **Fix:** While a replica of the shard is disconnected, only the best one's credit applies. The other still limits the lag as usual.
- **Test:** `IgnoresFullReplicaWhileAnotherIsDown`.
- **Cost:** The full replica can stop applying records sooner, as it does while both others work. Not measured.
