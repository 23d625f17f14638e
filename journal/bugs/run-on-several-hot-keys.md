# Open: a `run` on several separately contended keys starves

- **Found by:** A tester, which is a model, on real processes (model-labelled). Earlier releases have it too.
- **Symptom:** 8 clients compete for each of two keys, and a function that writes both reaches its timeout of 30 s.
- **Cause:** While one key's reservation holds the request, a younger token reserves the other key. It passes only if both are free at once.
- **Reverted attempt (bed1107):** A request that had been held was not held again for a younger owner. In one run of the tester's script,
  the slowest such calls took 4.2 to 7.8 s for 2, 8 and 12 keys. But it [starved functions on one key](run-on-one-hot-key-starves.md),
  which is the more common load.
- **Failed attempt:** Applying that rule to new requests too made a call in `ManySlowFunctionsAllCommit` fail.
- **Test:** `HotKeyLoadTest.RunOnTwoSeparatelyContendedKeys` passes with the rule below. `ManyRunsOnSeparatelyContendedKeys` is an expected failure.

## A narrower rule

A further attempt let a request pass a younger owner only after a hold for another key. Of 16 simulated mixes, it reduced the failures in seven,
and left the one-key mix unchanged. It was adopted, although the last mix below then had 3 failed calls in the simulator, from none.

On real processes, in runs of 60 s, the functions of 150 ms had these failed calls and maximum latencies. The first two loads are worse without a rule
than at a08d667, probably since 4e1f5a7.

| Load | a08d667 | No rule | Narrower rule |
| --- | --- | --- | --- |
| 1 client on five keys; 4 x 20 ms on each key (two runs) | 0; 13.9 s | 1; 30 s | 0; 4.2 s |
| 6 clients on two keys; 4 x 30 ms on each key | 0; 5.8 s | 0; 15.7 s | 0; 6.4 s |
| 30 clients on two keys; 4 x 30 ms on each key | 19; 30 s | 16; 30 s | 11; 30 s |
| 30 clients on two keys; 2 x 30 ms on both, and 2 on one | 23; 30 s | 0; 16.7 s | 1; 30 s |
