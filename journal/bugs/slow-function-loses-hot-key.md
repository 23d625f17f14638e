# A function that took over 400 ms lost its hot key until its timeout

Found by a model acting as tester (model-labelled).

- **Symptom.** A `run` whose function took 600 ms never committed against two fast processes.
- **Cause.** A reservation lasted at most 500 ms, so the client requested none for an attempt of over 400 ms.
- **Fix.** An attempt of up to 1.8 s reserves twice its duration plus 100 ms, and at most 2 s. Attempts of up to 400 ms are unchanged.
- **Tests.** `HotKeyTest.FunctionOfUpTo1800MillisecondsCommitsAgainstFastClients` and `ConcurrentSlowFunctionsCommitAndStarveNoFastClient`.
- **Cost.** Each such reservation delays the other writers of its range for up to 2 s, also if its client has crashed.

**Open.** A longer function still reserves nothing, and `FunctionThatOutlastsReservationCommitsAgainstFastClients` is expected to
fail. It can commit only if all other writers wait for its whole duration, so without a limit they would time out in its place.

**Rejected attempt.** With reservations and holds of up to 5 s, the test's function committed. But `UnrelatedSessionCommitIsHeldOnlyBriefly` failed:
a commit waited 5.0 s, against its bound of 3 s.

**Present tests.** 263d1d42 [orders contended runs by age](../wound-wait.md). `HotKeyTest.FunctionOfUpTo1800MillisecondsCommitsAgainstFastClients`,
`FunctionOfTwoSecondsCommitsAgainstFastClients`.
