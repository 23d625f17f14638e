# No leader served while a voter lacked a large record

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** On links of 50 Mbit/s, one voter lacked a record of 9 MB. Over 60 epochs failed in a minute, although a verified quorum ran.
- **Cause:** The new leader fetches such a record on the connection of its lease. The source's replies waited behind it, so the leader gave up after
  600 ms. Otherwise the fetch expired after 1 s, and its late reply was discarded.
- **Fix:** The arriving bytes of a long message count as a reply of that replica, and as progress of the fetches from it. Bytes that arrive or leave
  also extend the wait for `epoch_start`.
- **Test:** `SlowFetchTest`, with transfers of 1.5 and 12 s.
- **Cost:** The election still lasts as long as the record needs to reach the leader and then the voter.
