# A very large write buffer stalled a table server

- **Found by:** A model, as a lead (model-labelled): `wait` and `set` timed out with `--write-buffer-mib 100000`.
- **Symptom:** Reproduced as a start of 8.9 s and 4.2 GB of memory for one empty table server; the timeouts did not repeat.
- **Cause:** Each new buffer zeroes a hash table in proportion to its limit, here 4 GiB.
- **Fix:** The table has at most 128 MiB. The same start took 0.4 s and 165 MB, and the largest accepted value works too.
- **Test:** `WriteBufferTest.EmptyBufferHasBoundedSize`.
- **Cost:** A buffer that holds over 4 GiB has longer hash chains. Not measured.
