# `enqueue` with an ID crashed an exit, and hung a forked child

Found by a model acting as tester (model-labelled).

- **Symptom.** A C++ program that exited with such runs pending got SIGSEGV, and lost them. A child that was forked during such a
  call blocked on an inherited lock.
- **Cause.** The token came from `RAND_bytes`. That registered OpenSSL's cleanup after the client's exit handler, so it ran first,
  and it took a lock that no fork handler covers.
- **Fix.** The token needs no random number; see [the repeated commit](repeated-enqueue-got-sequence-reused.md). The client has no
  other such call.
- **Test.** `ThreadTest.RunMayEnqueueMessageWithIdDuringExit`.
- **Cost.** None.
