# A `run` that read five or more busy keys lost until its timeout

Found by a model acting as tester (model-labelled).

- **Symptom.** Other processes wrote each of its keys every 10 ms. With four keys it committed in 7 attempts, and with five never.
- **Cause.** Each conflict added one range to the reservation, and the fifth ended it.
- **Fix.** The first conflict of a reservation's owner reserves its first 256 reads, of which 20 may be ranges. More renewals would
  instead have held the first key for one attempt per key.
- **Test.** `HotKeyTest.FunctionThatReadsManyBusyRowsCommits`.
- **Cost.** The writers of all those reads wait for that attempt.

**Open.** The limits bound the leader's work for each commit. Busy keys beyond them are still added one at a time, and
`FunctionWithBusyRowsBeyondReservedReadsCommits` is expected to fail.
