# A fork overwrote a member's last commits without a report

- **Found by:** A model acting as tester (model-labelled), in an audit of the tests: the expected failure had been changed to assert the loss.
- **Symptom:** Old copies of all log disks lacked only the last 100 ms of commits, and served. The original of a member returned, and the leader
  replaced its records. The runbook promised a report.
- **Cause:** A member learns of a commit after its acknowledgement. Its last records therefore passed for uncommitted, and they were the only
  evidence.
- **Fix:** A recovery election adopts the longest log of its voters, and its epoch shows whether all members voted. If such an election lacks records
  of a returning member, an older copy of that disk has voted. The server now keeps those records, takes no others into its log or rows, and reports
  this in `status`, also after a restart. [undetected-forks.md](undetected-forks.md) shows that it cannot tell whether they were acknowledged, so the
  other servers continue, and the operator decides.
  A disk that has voted itself is exempt: the election may have adopted a shorter log of a later epoch. The first version of this fix stopped such a
  voter, which `SlowVoterWithLongerLogOfEarlierEpochReportsNoFork` shows.
- **Test:** `MemberThatSavedNoLaterCommitReportsForkAndKeepsCommit`, `MemberThatSavedNoLaterCommitReportsForkAfterTrim`,
  `UncommittedRecordOfReturningOriginalStopsNoService`.
- **Cost:** If one old copy has voted after a power loss, and its original returns with an uncommitted record, the operator must erase that disk. A
  member that took no part in a recovery by `trust` still discards such records: every power loss under load leaves them, and `trust` declares that
  the other disks are current.
