# The simulator lost two of three log members

- **Found by:** Seed 32802948 with `--wrong-suspicions` at commit 0c42347, one of 31,860 new seeds.
- **Symptom:** No commit after the faults had ended. One member ran on a replaced disk, and another had a damaged log.
- **Cause:** The harness, not the system. A member had switched to a copy and back. The record that bound the copy was not yet committed, so
  the fault injector took the original for recovered, and allowed a second loss. That exceeds the tolerated faults.
- **Fix:** A member has recovered only if the uncommitted topologies bind its disk too.
- **Test:** At that commit, the seed now differs first by the omitted second loss, and passes.
- **Cost:** None. Another model repeated that test, and found the same traces with and without the fix for seeds 1 to 1,000, with 28,518 faults.
