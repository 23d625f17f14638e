# A range that did not fit in the cache had no `written` event

Found by a model acting as tester (model-labelled).

- **Symptom.** With 1 MiB of cache, 53 of 100 sessions got no event for their mail within 40 s.
- **Cause.** An eviction, or a series of slow loads, cancelled the subscription together with the rows.
- **Fix.** Such a range subscribes again without loading rows. Each new subscription yields one event, because writes may have
  been missed before it.
- **Test.** `test_range_that_does_not_fit_in_the_cache_has_events`, in all languages.
- **Cost.** The client still receives the writes to a range that does not fit.
