# An opening waited until its timeout for a shared range

Found by the failover benchmark, whose longest reopening took 32 s.

- **Symptom.** After a change of node, a few calls of `open_session` returned only at their timeout.
- **Cause.** A session that shares a range waits until that has reached the client's version. The range's interruption used up the one notification before the leader had replied. If the range then resumed, nothing woke the session.
- **Fix.** The session asks again when the reply arrives.
- **Test.** `ActivationTest.OpeningFinishesIfItsSharedRangeResumesMeanwhile`.
- **Cost.** None.
