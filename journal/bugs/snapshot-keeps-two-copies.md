# A snapshot keeps only two copies after a rebuild (open)

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** With one snapshot open, the first disk was replaced, one sector of a history file on the second server was damaged, and
the third disk was replaced. `scrub` and `wait` succeeded, and the snapshot ended with `transaction_too_old`. Release 0.4.0 kept it.
The newest rows were never at risk.

**Cause.** A [rebuild of the newest rows](../newest-rows-first.md) never adds the history, and no scrub reads history files.

**Why it is open.** The store can rewrite a range from an earlier version, but that range is missing meanwhile, so a second pass would
end the redundancy that the first has gained, piece by piece. A scrub of the history files would at least report the damage before the next disk is replaced.

**Test.** `PinTest.ExpectedFailureRebuildRestoresThirdCopyOfSnapshot`.
