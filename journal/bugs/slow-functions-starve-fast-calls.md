# Slow functions on a hot key made the fast calls of another `Database` time out

Found by a model acting as tester, on real processes (model-labelled). [Longer reservations](slow-function-loses-hot-key.md) had
extended it to functions of over 400 ms.

- **Symptom.** Six clients repeated a function of 0.8 s on one key. The calls of 60 threads of another `Database` failed after 30 s.
- **Cause.** A `Database` sends its contended calls one at a time. Each reservation directly followed the last, so about one call passed for each.
- **Fix.** When the owner of a reservation that has lasted 100 ms and held a commit is decided, a cooldown of a quarter of that time follows.
  It holds only the commits that write to the first reserved range and request a long reservation, in their order.
- **Test.** `SlowFunctionTest.ConsecutiveReservationsStarveNoQueueOfFastCalls`.
- **Cost.** By calculation, slow functions that compete for one key commit up to 20% less often, even without fast calls.

Later fixes extended the cooldown to [expired](expired-calls-get-reservations.md) and
[short](short-reservations-starve-fast-calls.md) reservations.
