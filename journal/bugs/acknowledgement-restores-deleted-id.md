# A late acknowledgement wrote a deleted client's ID back into the system rows

- **Found by:** A tester, which is a model (model-labelled), on real processes. 0.3.0 has it.
- **Symptom:** A session had delivered five or more separate runs of rejections when another client called `delete_client`. After its acknowledgements and a `purge`, the ID was in live rows and in a new backup.
- **Cause:** A client row holds four runs of discarded sequences. Further ones go to overflow rows, whose keys contain the ID, and a tombstone was no exception.
- **Fix:** A tombstone accepts only an acknowledgement that extends its watermark. It has no outcome to discard, and the sequences of a fenced session never commit.
- **Test:** `ClientRecordTest.AcknowledgementsOfFencedSessionWriteNoRowOfDeletedClient`.
- **Cost:** None. To remove such rows that exist already, call `delete_client` and `purge` again.
- **Not part of this bug:** The ID can stay in the row stores' `MANIFEST` and `MIRROR` files, which list the first and last key of each table. So can a cleared user key.
  `purge` promises only values, and the manual already excepted keys in metadata. It now also says that client IDs are keys.
