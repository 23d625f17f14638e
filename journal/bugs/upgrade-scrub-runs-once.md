# Revived rows outlasted the upgrade if one replica was down during its scrub

Found by a model acting as tester (model-labelled).

- **Symptom.** A replica held deleted rows from a repair by release 0.3.0. Another replica was down for 10 s during the upgrade. A minute after
  `tillerkv upgrade`, `status` had no problem, and a transaction read those rows and committed.
- **Cause.** The scrub at the first start found no two replicas that agreed, and was not repeated. The next pass was the daily one.
- **Fix.** That scrub is repeated at full speed until other replicas have confirmed or replaced all rows. The delay starts at 10 s, and doubles.
- **Test.** `RangeRepairTest.RepeatsScrubOfEarlierReleaseUntilItIsConfirmed`.
- **Cost.** A store with a range on which all three replicas differ is read up to 13 more times in its first day.
