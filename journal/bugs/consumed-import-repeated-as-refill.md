# A consumed import applied again as a refill

Found by a model acting as tester (model-labelled), by reading, and reproduced on real processes. It was never released.

- **Symptom.** While a prefix and the system rows were both lost, the repetition of an old `import` loaded rows that clients had consumed.
- **Cause.** [Such an import proceeded without the records](import-cannot-refill-without-system-rows.md), and saw only the newest job with its name.
- **Fix.** It proceeds only if the leader's list of jobs proves it new: the cluster was never restored, the list has dropped no job, and no older job with rows has that name. Otherwise it fails with `range_lost`.
- **Tests.** `test_consumed_import_is_not_repeated_as_a_refill` and `ImportStepsTest.ReplyTellsWhetherRecordsMayHoldAnotherJobWithTheName`.
- **Cost.** A field of the reply. In a restored cluster, or after 33 jobs, a new input too must wait for `restore --lost-shards`, as all commits do.
  If the backup lacks an import into the lost range, that command needs a `restore --prefix` of its prefix first. This sequence was run once.
