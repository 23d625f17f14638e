# A retention below 1 s let open snapshots expire

- **Finder:** A model acting as tester, on real processes.
- **Symptom:** With `--version-retention 0.05`, open snapshots failed with `transaction_too_old`.
- **Cause:** A client sends its first pin after 100 to 200 ms and assumes a retention of at least 1 s, but the option accepted 1 ms.
- **Fix:** A table server keeps versions for at least 1 s, whatever the option says. Existing configurations still start.
- **Tests:** `test_snapshot_outlasts_retention` with 0.001 s.
- **The simulator's zone faults** still set 600 ms, which no real server permits. In seed 4, a snapshot whose node was cut off expired 672 ms after it had opened, and the checker reported that.
  They now set 1 s, with which 600 seeds pass. No test shows that a client always delivers its first pin within 1 s if its node is cut off.
- **The random faults** still draw retentions from 100 ms, on purpose. They last for 0.4 to 2 s, in which a retention of 1 s expires little, and they do not check availability. With at least 1 s, 300 seeds
  passed too, but completed 113 moves instead of 157.
