# Load alone moved the lease every 3 s

- **Found by:** A tester, which is a model, on real processes (model-labelled). A regression of eee9992.
- **Symptom:** Read sets saturated the inbound link of whichever of five equal nodes led: 18 handovers in 60 s. No call failed.
- **Cause:** The latency probe discounts only the leader's own appends, and eee9992 had removed the delay of 30 s for a latency below 100 ms.
- **Fix:** eee9992's code and tests are reverted. The same load caused one handover.
- **Test:** `SuccessionTest.HandsOverAfter30SecondsOfModerateLatency`.
- **Cost:** A leader with a round trip of 25 to 100 ms stays for 30 s, as in 7d41fee.
- **Open:** That delay. `HandsOverAfter2SecondsOfModerateLatency` has the latencies and times of the test before 2174ac5, and is expected to fail. eee9992 is the failed attempt.

**Present tests.** 5dcc85a8 introduced [one handover rule](../handover-rule.md). `SuccessorTest.OverloadedClusterKeepsLeader`,
`BusyLeaderKeepsLease` and `HandoverRuleTest.HandsOverAfter2SecondsOfModerateLatency`, which passes.
