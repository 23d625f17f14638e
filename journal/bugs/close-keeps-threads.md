# A closed database kept its threads and descriptors

Found by a model acting as tester (model-labelled).

- **Symptom.** Each kept 2 threads and 6 descriptors until it was collected, so a loop of `connect` and `close` ran out of
  descriptors.
- **Cause.** Only the destructor stopped the host.
- **Fix.** `close` destroys the host. On the client's thread, a temporary thread does.
- **Test.** `ThreadTest.ConcurrentClosesReleaseDescriptors`.
- **Cost.** None.
