# Cached sessions took no turns on a contended key

Found by a model acting as tester (model-labelled).

- **Symptom.** 400 sessions of one `Database` incremented one key. They got 1 to 28 commits each, and calls failed at their
  timeout.
- **Cause.** Only `run` without a cache used the hot-key queues.
- **Fix.** Cached calls use them too. A call takes a ticket only once it is the oldest of its session, so the head of a queue
  never waits for a call behind it.
- **Test.** `CachedHotKeyTest.SessionsOfOneDatabaseTakeTurns`.
- **Cost.** While a key has a queue, the calls that read and write it are pipelined only
  [within a turn](hot-key-turn-has-one-commit.md).
