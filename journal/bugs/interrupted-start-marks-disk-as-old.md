# A kill during the first start after an upgrade marked an intact disk as old

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** Two members were killed during their first start after the upgrade from 7d41fee. Both then reported lost state, and no leader was
  elected until `trust`.
- **Cause:** That start is unverified, because the old state has no directory ID. Only a verified start erased the restart marker before it saved a
  new incarnation, so the marker then contradicted the state.
- **Fix:** Every start erases a marker that matches the state first.
- **Test:** `InterruptedUnverifiedStartMarksNoDiskAsOld`, which interrupts each file operation.
- **Cost:** None known. Not measured.
