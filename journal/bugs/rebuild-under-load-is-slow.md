# A lost table server was not rebuilt within 60 s at the peak rate

Found by a model acting as tester (model-labelled).

- **Symptom.** `chaos --faults lose-table` failed at 60,000 actions/s. Recently written rows took 15 times as long to copy as
  older ones.
- **Cause.** The source sorted each reply of changes again for every flush in its history. And each publication of an import, of
  which `chaos` has several a second, discarded all transfers of the target, whatever their keys.
- **Fix.** A reply is sorted only when its writes have doubled. A publication discards only the transfers of its own range.
- **Test.** `ChangeCollectorTest.CostDoesNotGrowWithFlushCount` and
  `RepeatedCopyTest.CompletesWhileImportsOfOtherKeysArePublished`.
- **Remains.** A rebuild still copies every write of the retention period, so its work grows with the commit rate.
