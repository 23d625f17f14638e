# On full disks, cached sessions could not read

Found by a model acting as tester (model-labelled).

- **Symptom.** Every read-only `run` of a cached session got `out_of_space`.
- **Cause.** The pipeline validates reads by a commit, which a node refuses like any write.
- **Fix.** After that refusal, the call reads the servers at a confirmed version, and tests for a fence by `VALIDATE`.
- **Test.** `CachedSessionTest.FullDiskLetsReadsContinueUntilFence`.
- **Cost.** While the disks are full, such a function runs twice, and takes several round trips.
