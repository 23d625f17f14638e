# One connection's validations delayed other clients

**Found by** a model reading the code (model-labelled).

**Symptom.** While one connection sent validations of 200 ranges each as fast as it could, another client's `snapshot()` at
the same node took 12.8 s.

**Cause.** A node sent all validations in arrival order, and one connection could put 32,768 of them ahead of the others.

**Fix.** Only 1 MiB of a connection's validations are in flight or in the common queue. Its others wait for those.
Under the same load, the slowest `snapshot()` took 0.23 s (one run each).

**Tests.** `ClientLimitsTest.ValidationBacklogDelaysNoOtherClient`, `.ValidationBacklogSucceedsAfterElection` and
`.ExpiredValidationBacklogIsAnsweredOnceAndNotSent`.

**Cost.** A connection validates at most about 1 MiB of read ranges, or one larger request, per round trip to the leader. The delay
still grows with the number of such connections.
