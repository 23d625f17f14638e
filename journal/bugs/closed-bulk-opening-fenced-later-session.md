# A closed `open_sessions` fenced a later session

Found by a model acting as tester (model-labelled).

- **Symptom.** The stream was closed while its client was cut off, and another client opened the ID. The abandoned opening then
  fenced that session.
- **Cause.** An opening repeats its request after a conflict, and those of a bulk call had no stop token.
- **Fix.** Closing the stream stops them.
- **Test.** `SessionTest.ClosedBulkOpeningFencesNoLaterSession`.
- **Cost.** None.
