# A leader that kept pausing renewed the lease extension itself

- **Found by:** A tester, which is a model (model-labelled), in the review of [a fix](election-storm-on-congested-links.md). No release has the bug.
- **Symptom:** After five successive leaders had paused for 0.9 s, one ran for 50 ms in every 2 s. It kept the lease for all 40 s, while two healthy nodes waited.
- **Cause:** Each lapse of the present holder renewed the extension, although it is no evidence about other nodes.
- **Fix:** The extension covers only the first 10 s of an epoch. The replica keeps its evidence, so the next holder has the extension from its start.
- **Test:** `CongestedLogTest.LeaderThatKeepsPausingIsReplacedDespiteExtension`.
- **Cost:** Lasting congestion causes an election about every 10 s, and such a leader still stays for up to 10 s.
