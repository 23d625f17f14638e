# Functions just under 100 ms starved the fast calls of another `Database`

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Six clients repeated a function of 80 ms on one key, and 300 threads of another `Database` each incremented it once
  a second. 229 of their 709 calls reached the timeout of 30 s. With functions of 120 ms, none did.
- **Cause:** A `Database` sends its contended calls one at a time. No [cooldown](slow-functions-starve-fast-calls.md) follows a
  reservation shorter than `kMinSlowDuration`, so about one fast call passes for each. The load failed before the cooldown existed too.
- **Fix:** A cooldown follows every reservation. It also holds the functions that take at least half as long as that reservation.
- **Cost:** Functions of 5 to 100 ms that saturate one key from several processes commit 20% less often, even without fast calls.
- **Test:** `HotKeyTest.ShortReservationsStarveNoQueueOfFastCalls`. Without the fix, it fails with 12 of 12 seeds.
  With the default seed, 279 of its 300 callers reach a timeout of 10 s, and none does without the slow clients.
