# One client's stalled frames closed another client's connection

Found by a model that read the code (model-labelled), and reproduced in a unit test.

- **Symptom.** While a large frame arrived, 128 MiB of newer frames that never completed got its connection closed.
- **Cause.** `FrameBudget` evicted the oldest frame beyond the protected ones, whether or not it was still arriving.
- **Fix.** It evicts the one that has received nothing for longest. If over 256 MiB of frames are all arriving, any unprotected one
  can still be evicted: that is the documented overload, and its client sends again.
- **Test.** `FrameBudgetTest.NewerStalledFramesDoNotEvictArrivingFrame`.
- **Cost.** An eviction visits all incomplete frames, at most 16,384.
