# Delays of the table servers that break no promise (open)

**Found by** models (model-labelled). Each has an expected failure. A model compared them with the manual by reading, and built no fix.

| Test | Delay | Why no promise is broken | Why no fix was built |
| --- | --- | --- | --- |
| `DamagedBlocksTest.ExpectedFailureConfinesDamageOfFooterWithoutCopy` | Damage to a table's metadata costs a copy of the whole store | The damage is repaired, and the other tables are served meanwhile | A copy of every table's tail doubles the number of files, and would not pass this test, which deletes the copies |
| `IngestionTest.ExpectedFailureFilesOverRecentRowsAreNotRewritten` | Files over recent rows are compacted at once, which can throttle commits | Commits are delayed and not refused, and no rate is promised during a restore | It is speed work; see [file ingestion](../file-ingestion.md) |

Another one is fixed: watches on a paused server were 0.3 to 1 s late. A node now asks for the server's commit point whenever it knows a newer one; see [message budgets](../message-budgets.md). The test is `OwnerLeaseTest.LeaseEventIsPromptWhileTableServerIsPaused`.
