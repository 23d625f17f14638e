# Damage in five different files erased the row store

- **Found by:** A model acting as tester, by reading (model-labelled). Reproduced in a simulated cluster, not on real processes.
- **Symptom:** A replica erased and copied all its rows, although no damage remained. No row was lost.
- **Cause:** If a compaction or a flush has removed the damaged file, the store reports an empty location and is only reopened. All empty locations were equal, so
  each counted as a failed repair of the previous one, however much later it came.
- **Fix:** The error's text, which names the file and the block, identifies damage without a location. The same error still erases the store, which ends a loop of reopenings.
- **Tests:** `RemovedDamageTest.KeepsStoreAfterDamageOfDifferentFiles` fails without the fix. `ErasesStoreIfSameErrorOutlastsReopening` passes with and without it.
- **Cost:** None.
