# Handovers restarted the transfer that an election needed

- **Found by:** A model (model-labelled), in the simulator, when an unrelated timer changed the schedule of a scenario. It was not shown on real processes.
- **Symptom:** A voter lacked a record that took 12 s on each link. Leaders handed over to each other after 4 to 19 s, and nothing committed for over 40 s.
- **Cause:** The leader's pings waited behind that transfer, so every idle node looked faster. Each successor started the transfer again.
- **Fix:** Until its `epoch_start` is committed, a leader does not hand over for its delay if the previous handover had that reason too. The first one remains, for a leader whose own link is slow.
- **Test:** `SlowFetchTest.StandbysDoNotKeepHandingOverDuringTransfer` failed for 16 of 16 seeds, and now passes for 40 of 40. `TransferOutlastsEveryTimeoutOfElection` failed for 8 of 40, and now for none.
- **Cost:** If two leaders in a row have slow links of their own, the second one completes the transfer. Not measured.
