# A `run` of 150 ms starved on one hot key

- **Found by:** A tester, which is a model, on real processes (model-labelled). A regression of bed1107; no release has that change.
- **Symptom:** 30 clients repeated a function of 150 ms on one key, and 4 a function of 30 ms. Slow calls reached their timeout of 30 s.
  With a08d667 they took at most 8 s.
- **Cause:** bed1107 let a held request pass a younger owner, to help [a `run` on several keys](run-on-several-hot-keys.md).
  The rule also applied on a single key, which could then have several owners whose attempts conflict with each other.
- **Fix:** The rule applies only after a hold for another key.
- **Test:** `HotKeyLoadTest.ManySlowClientsBesideFasterClientsHaveBoundedLatency`. With the rule, 6 of its calls fail.
- **Cost:** Each pending request takes 8 more bytes.
