# A restart dropped pins that had not expired

- **Finder:** A model acting as tester, on real processes.
- **Symptom:** With a short retention, a snapshot or backup failed if the table servers restarted while its client was paused, or over 3 s before the
  nodes.
- **Cause:** Pins are in memory, and the horizon waited for them for only 3 s from the start of the process.
- **Fix:** A server that starts with rows keeps its recovered horizon for the 60 s of a pin, counted from the first delivery of the log. The limits on
  disk space revoke that hold like a pin. Storing pins with each flush would miss those that arrived after it.
- **Tests:** `PinTest.PinOutlastsRestartWhileItsClientIsPaused`, `PinOutlastsRestartLongBeforeLogIsReachable`.
- **Cost:** Within those limits, a server deletes no history in the first 60 s after a restart.
