# Three delays of the table servers that break no promise (open)

**Found by** models (model-labelled). Each has an expected failure. A model compared them with the manual by reading, and built no fix.

| Test | Delay | Why no promise is broken | Why no fix was built |
| --- | --- | --- | --- |
| `DamagedBlocksTest.ExpectedFailureConfinesDamageOfFooterWithoutCopy` | Damage to a table's metadata costs a copy of the whole store | The damage is repaired, and the other tables are served meanwhile | A copy of every table's tail doubles the number of files, and would not pass this test, which deletes the copies |
| `IngestionTest.ExpectedFailureFilesOverRecentRowsAreNotRewritten` | Files over recent rows are compacted at once, which can throttle commits | Commits are delayed and not refused, and no rate is promised during a restore | It is speed work; see [file ingestion](../file-ingestion.md) |
| `OwnerLeaseTest.ExpectedFailureLeaseEventIsPromptWhileTableServerIsPaused` | Watches on a paused server are 0.3 to 1 s late | They leave it after the promised 300 ms, or later after wrong suspicions. Fencing does not depend on the event | The test's 100 ms need a second subscription for each watch, or a timeout at which all nodes would register again after any short stall |
