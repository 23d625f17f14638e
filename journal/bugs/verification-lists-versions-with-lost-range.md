# `--verify-only` called versions restorable that lack a lost range

**Found by** a model that reviewed the archive's fixes (model-labelled), by reading.

**How it showed.** The command printed only "restorable" for an interval in which a full restore needs `--force` and leaves a range empty. It warned only if the selected version was among them.

**Cause.** The intervals follow from the gaps, and a range that the cluster had lost is a flag of a row file.

**Fix.** The command also lists those versions, as `lost_intervals` and in its text. It still succeeds, because the backup holds all that its cluster had.

**Tests.** `LostPartitionsTest.ListsVersionsThatLackALostRange`, `test_rest_of_a_cluster_with_a_lost_range_is_backed_up_and_restored`.

**Cost.** Not measured.
