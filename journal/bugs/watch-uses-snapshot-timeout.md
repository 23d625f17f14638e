# A watch ended at the timeout of its snapshot

- **Found by:** A tester, which is a model, by reading the code (model-labelled).
- **Symptom:** A watch with a long timeout started through a snapshot during an outage. It failed with `timeout` after the snapshot's timeout, which a
  caller takes for "no change".
- **Cause:** The watch's first read had the snapshot's timeout, and any error of it ended the watch. Only later reads were repeated.
- **Fix:** Through a snapshot, the first read has the timeout of the later ones, and is repeated after a refusal. In a transaction it keeps the transaction's
  timeout, because the commit waits for it.
- **Tests:** `WatchTest.FirstReadOutlastsTimeoutOfSnapshot`. `FailsAtExpiredSnapshot` shows that `transaction_too_old` still ends the watch.
- **Cost:** The watch keeps its snapshot pinned until that read succeeds, or for up to 30 s after the watch has ended.
