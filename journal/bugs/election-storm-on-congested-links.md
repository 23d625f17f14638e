# Elections repeated for minutes while the log members' links were congested

- **Found by:** A model, during an import at 5 GB/s on 500 machines (model-labelled).
- **Symptom:** 215 epochs in 138 s, each leader serving for under 1 s, and up to 12 s without a commit. 29 of 40 parts of the import failed.
- **Cause:** Inferred from the logs, and reproduced in the simulator. Messages to the log members took longer than the lease, for every node. The lease, the suspicion timeout and the deadlines of an election never grew beyond `--lease-ms`.
- **Fix:** A log replica counts each holder that proves alive after its lease has lapsed. After three of those, at most 3 s apart, it suspects no holder, and extends the lease to three times the longest such silence, up to 2.4 s.
  The extension ends 10 s after the last lapse, and [covers each holder for 10 s](pausing-leader-keeps-extended-lease.md). The replica announces it, and candidates and leaders wait as much longer for replies. A candidate also doubles its deadline when connected members answer too late.
  A crash, a handover and a one-way partition are no lapses, and a closed connection still frees the lease at once. No safety depends on these times, and 0.3.0 ignores the announcement.
- **Test:** `ElectionsEndWhileLinksStallAndArePromptAfterwards`, whose links deliver bursts that are 200 to 900 ms apart for 30 s. Without the fix, its second commit reached its timeout of 30 s.
  With it, 25 start times gave 3 to 8 elections, one of them after a kill, and a longest commit of 4.3 to 9.9 s. It was not repeated on separate machines.
- **Cost:** During an extension, replacing a paused or cut-off leader takes up to 2.4 s.
