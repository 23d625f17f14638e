# An acknowledged transaction that no replica could apply

**Found by** a model acting as tester (model-labelled).

**Symptom.** With 6 table servers and many shards, one transaction of 10,000 `clear_range` calls (160 kB) was acknowledged.
No replica applied it or any later record, also after a restart.

**Cause.** A log replica filtered a record for a follower by cutting each `clear_range` into one for each of the follower's
ranges. The result exceeded the frame limit, the follower closed the connection, and asked again. Several small records in
one message did the same, because the message was sized before filtering.

**Fix.** Filtering keeps or drops a mutation whole, so it never enlarges a record. The shard replica clips, since a tombstone
outside its ranges would hide rows that it later copies at an older version. `ClearRangeClipper` keeps for each range the
part that may still hold rows, and omits the rest, so the bytes of one write are linear in the records plus the ranges.
The log's format is unchanged, so a log that holds such a record is applied after the upgrade. In one run, a cluster
of 7d41fee was stopped by such a record, and served reads and commits after a restart with the fix.

The other steps after the acknowledgement were read for the same mistake. Appends, fetches and follower batches hold
1 MiB plus one record; a subscription ends at 16 MiB; copies and backups are paged; a restore sends 256 KiB plus one row.

**Tests.** `tests/unit/shard/cleared_range_test.cpp`; `log_record_fuzzer` checks the size.

**Cost.** One more pass over the mutations on the apply thread; not measured. A log replica refuses a filter from an older
table server, which would not clip.
