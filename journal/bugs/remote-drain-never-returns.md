# `drain` and `replace-log` never returned over a slow link

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** With TLS and a round trip of 140 ms, they printed "waiting for a node" although the change was complete.
- **Cause:** Each poll had to connect and get its reply within the poll interval of 500 ms.
- **Fix:** A poll has the same 2 s as the request itself, so every link that can submit a change can follow it.
- **Test:** `test_replace_log_returns_through_slow_link`.
- **Cost:** A silent server delays each poll by 2 s instead of 500 ms.
