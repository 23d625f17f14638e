# After the repair of an imported file, scans omitted the rows of later files

Found by a model acting as tester (model-labelled).

- **Symptom.** A scan of an older version that began in the repaired block ended there. Rebuilt replicas copied the short result,
  and a scrub then overruled the one complete replica.
- **Cause.** The cursor over an import's files assumed that each file still has its first and last key. The history links to the
  file whose block was emptied.
- **Fix.** A seek that reaches the end of a file continues in the next one. A staged file or a second database that links to the
  table gets its own copy before a block is emptied, so it keeps failing its checksum. A server scrubs its rows at once after an
  earlier release has written them.
- **Test.** `IngestedBlockRepairTest.HistoryScanContinuesInNextFile`, `BlockRepairTest.StagedFileThatSharesTableStaysDamaged` and
  `RangeRepairTest.ScrubsStoreOfEarlierReleaseOnceAtStart`.
- **Cost.** One scrub at full speed on each table server after the upgrade. It cannot mend rows on which two wrong replicas agree.
