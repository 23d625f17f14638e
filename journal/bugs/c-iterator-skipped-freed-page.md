# A C iterator silently omitted the page of a freed future

Found by a model acting as tester (model-labelled).

- **Symptom.** A program freed the future of `tillerkv_read_page` without retrieving it, as at a timeout of its event loop, and read on. The scan of a snapshot ended normally with 872 of 1,000 rows.
  A cancellation before the free did not help if the page had just arrived.
- **Cause.** The page was destroyed with its future, but the iterator had advanced. Only the cancellation of a pending future released the iterator.
- **Fix.** Freeing an unretrieved page releases the iterator too, so the next read fails with `closed`. Go and C# always retrieve a page. The other results that advance a position, batches of streams, already return to their source.
- **Test.** `check_unretrieved_page` in `tests/c/scenarios.c`.
- **Cost.** A program can no longer skip a page in that way.
