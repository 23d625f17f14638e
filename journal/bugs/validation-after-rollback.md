# After a rollback, an idle leader rejected read-only commits

**Found by** a model acting as tester (model-labelled).

**Symptom.** A leader lost its lease with a write in flight, and led again. Until the next write, every validation of that key at the newest
version failed with `transaction_too_old`.

**Cause.** The conflict index keeps rolled-back writes, at versions above the committed one, and a validation forms no batch.

**Fix.** Such a leader starts its epoch with an empty batch, which takes the version past those writes.

**Test.** `CommitPipelineTest.NewestVersionIsValidAfterRollbackWithoutWrites`.

**Cost.** One empty record.
