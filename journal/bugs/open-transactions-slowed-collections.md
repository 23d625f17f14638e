# Each garbage collection visited every open asyncio transaction

Found by a model acting as tester (model-labelled), before any release had the bug.

- **Symptom.** With 50,000 actors whose last `begin` had only read, 300,000 unrelated allocations took 5.0 s instead of 0.45 s.
  Starting 50,000 concurrent runs took 11.5 s instead of 1.7 s.
- **Cause.** The collector's callback gave every open scope the promoted work that had no context yet.
- **Fix.** One list holds that work, and a scope reads only the entries that are newer than itself.
- **Test.** `test_garbage_collection_visits_no_idle_transaction`.
- **Cost.** Each open transaction still adds about 10 objects to full collections. The same allocations took 1.3 and 1.6 s in two runs.
