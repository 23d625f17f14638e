# A replica that was behind the log blocked the rebuild of a dead server

Found by a model acting as tester (model-labelled). It was a regression of [the fix for interrupted copies](interrupted-copy-drops-history.md).

- **Symptom.** A snapshot was open, one replica had repaired a block, the disk of the second stalled, and the third died. Its replacement
  never finished the copy, although the first replica held all newest rows.
- **Cause.** The stalled replica offered the snapshot's version, and then refused the changes up to the target's version. Such a refusal did not
  count as unreadable history, so each retry selected that replica again. A dead source's error also hid the timeouts of the others; only a
  unit test showed that.
- **Fix.** A source that has failed recently must first show that it has reached the target's version. Otherwise it counts as silent, and the
  copy waits 15 s for it. A timeout now outranks a lost connection as the error of a request to several sources.
- **Test.** `StalledHistorySourceTest.*` and `SnapshotCopyTest.CopiesNewestRowsIfHistoryTimesOutAndOneSourceIsDown`.
- **Cost.** One more request for each transfer, to sources that failed in the last 30 s.
