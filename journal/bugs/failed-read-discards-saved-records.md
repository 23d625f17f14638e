# One failed read made a restored store give up its rows

Found by a model acting as tester (model-labelled).

- **Symptom.** Found by reading the code. A store that had returned to its damaged rows crossed the gap in the log, and stopped
  serving what may be the last copy.
- **Cause.** An error from the read of its saved log records counted as having none. Saved records that passed the known end of
  the gap could also fail a check.
- **Fix.** The store reopens and reads again. Only confirmed damage counts as absent records. A store that has passed the gap
  follows the log from its position.
- **Test.** `RepairTest.RepeatsFailedReadOfSavedRecords`.
- **Cost.** The store reopens after such a read. Not measured.
