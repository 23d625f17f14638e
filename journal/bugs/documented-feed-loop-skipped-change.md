# The manual's loop for resuming a feed skipped a change

Found by a model acting as tester (model-labelled).

- **Symptom.** If `apply_change` raised `RequestTimeoutError`, the loop saved a cursor behind that change.
- **Cause.** The `try` block for the wait also enclosed `apply_change`.
- **Fix.** It encloses only `next(feed)`.
- **Test.** `tests/docs/test_recipes.py`, which runs the code of the page.
- **Cost.** None.
