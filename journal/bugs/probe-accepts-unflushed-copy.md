# A repair erased rows whose only other copy was not durable

**Found by** a model acting as tester, by reading (model-labelled). Reproduced in a simulated cluster, not on real processes.

**How it showed.** With the third replica down, a rebuilt replica had copied a range and could not flush it. Its source then found a damaged block, and erased all rows between the block's
neighbors. A crash of the rebuilt replica would have lost the intact ones too.

**Cause.** The probe asked only whether another replica could read the rows.

**Fix.** A source answers a probe only for keys whose copy it has flushed, and not while it may return to its erased store. That is the rule by which it reports a shard as durable.

**Test.** `RangeRepairTest.KeepsDamagedRowsUntilOnlyOtherCopyIsDurable`.

**Cost.** Such a repair waits for the other replica's flush. Not measured.
