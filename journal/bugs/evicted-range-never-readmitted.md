# A range that had exceeded the cache limit stayed uncached after it shrank

Found by a model acting as tester (model-labelled).

- **Symptom.** After a burst, an emptied mailbox was still read from the servers. The results were correct.
- **Cause.** An evicted range was loaded again only when another range was removed, and twice its former size was free.
- **Fix.** It is also loaded again after 8 s. That delay doubles with each eviction, up to 512 s.
- **Test.** `RangeCacheTest.RetriesEvictedRangeWithBackoffUntilItHasShrunk`.
- **Cost.** Each such load of a range that still does not fit reads rows until the cache's free memory is used up.
