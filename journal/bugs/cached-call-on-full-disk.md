# On a full disk, a cached call waited for its timeout and landed later

Found by a model acting as tester (model-labelled).

- **Symptom.** It ended with `unknown_outcome` instead of `out_of_space`.
- **Cause.** The pipeline resent every refused commit.
- **Fix.** `out_of_space` is final if no copy was forwarded. The pipelined successors cannot commit without it, so they run
  again, as after a rejection.
- **Test.** `CachedSessionTest.FullDisk*`.
- **Cost.** None.
