# Appends passed the reservation of a scan from a cursor

Found by a model acting as tester (model-labelled).

- **Symptom.** A `run` that scanned a mailbox from its cursor conflicted with `append_row` until its timeout.
- **Cause.** The leader compared the unstamped key, whose version is zero, and which therefore precedes the cursor.
- **Fix.** It compares the key as stamped with the version after the committed one.
- **Test.** `HotKeyTest.ScanFromCursorCommitsAgainstAppends`.
- **Cost.** During a reservation, the writes of a commit with a versionstamp are copied once more. Not measured.
