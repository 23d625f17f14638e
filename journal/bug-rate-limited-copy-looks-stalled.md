# A rate-limited copy was taken for a stalled one

- **Found by:** A tester, which is a model, on real processes (model-labelled). A regression of 4f4029b.
- **Symptom:** With `--copy-rows-per-second 30` and `--dead-server-timeout 30`, a drain replaced its target 7 times and had not ended after 240 s.
- **Cause:** The copier waited 34 s after each chunk of 1,024 rows.
- **Fix:** A chunk has at most the rows of one second. The drain took about 87 s in one run, with no replacement.
- **Test:** `CopyTrafficTest.ReportsProgressAtLowRowRate`.
- **Not reproduced:** By reading, `--copy-mib-per-second 1` can cause a wait of 68 s if four chunks of 1 MiB each differ in all of 16 snapshots.
