# A `run` that read five or more busy keys lost until its timeout

Found by a model acting as tester (model-labelled).

- **Symptom.** Other processes wrote each of its keys every 10 ms. With four keys it committed in 7 attempts, and with five never.
- **Cause.** Each conflict added one range to the reservation, and the fifth ended it. One key was enough if its writer wrote it
  after 256 others, because the leader compared only those with the reservations.
- **Fix.** The first conflict of a reservation's owner reserves its first 256 reads, of which 20 may be ranges. More renewals would
  instead have held the first key for one attempt per key. The leader examines as many writes of a commit as 2^18 comparisons
  allow: all of them, unless two or more ranges are reserved.
- **Test.** `HotKeyTest.FunctionThatReadsManyBusyRowsCommits` and `ReservationsTest.HoldsLargeCommitWhoseLastWriteOverlaps`.
- **Cost.** The writers of all those reads wait for that attempt. During a reservation, a large commit takes two more passes over
  its writes; not measured.

**Open.** The limits bound the leader's work for each commit. Busy keys beyond them are still added one at a time, and
`FunctionWithBusyRowsBeyondReservedReadsCommits` is expected to fail.

**Rejected attempt.** With 4,096 examined operations instead of 256, the test's function committed, and the other hot-key scenarios passed. That only moves the threshold.
By calculation it also lets the leader's work for one large commit, and the reserved keys in its memory, grow 16-fold; the simulator does not measure that.

**Present tests.** 263d1d42 [orders contended runs by age](../wound-wait.md). `HotKeyTest.FunctionThatReadsManyBusyRowsCommits`,
`FunctionWithBusyRowsAfterManyIdleRowsCommits`.
