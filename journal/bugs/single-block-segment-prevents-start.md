# An unreadable log segment of one block prevented every start

Found by a model acting as tester, on real processes (model-labelled).

- **Symptom.** `init` can leave a segment of 4 KiB. With a bad sector there, the server exited with an I/O error.
- **Cause.** A bad sector was confirmed by reads of another block of the same file.
- **Fix.** A read of one block needs no such confirmation. The resulting truncation is provisional, so a wrong conclusion loses nothing.
- **Test.** `LogStorageTest.OpensWithUnreadableSegmentOfOneBlock`.
- **Cost.** None. A longer segment without any readable block still fails the start.
