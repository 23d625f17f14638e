# After large commits, a standby that lacked a few records discarded its history

Found by a model acting as tester (model-labelled).

- **Symptom.** A standby missed 20 small commits after 30 with 9 MB of keys each. Its takeover rejected all open transactions with
  `transaction_too_old`.
- **Cause.** It estimated its lag from the mean size of earlier records, and discarded its state on that estimate.
- **Fix.** The estimate only makes it request the tail of the log. It keeps its state if that tail omits no record.
- **Test.** `FailoverTest.SmallLagAfterLargeCommitsKeepsHistory`.
- **Cost.** None. A wrong estimate still delays its election by up to 130 ms, in which a node that is no standby may win.
