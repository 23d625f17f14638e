# A range iterator ended normally after an error

Found by a model acting as tester (model-labelled).

- **Symptom.** A caller caught a retryable error of the blocking `iterate_range` and continued. The loop ended after 128 of 5,000 rows.
- **Cause.** `itertools.chain` drops a source that has raised. Generators do the same, so the iterators of Node.js and C# had the same fault.
- **Fix.** Each of them repeats its error.
- **Test.** `test_row_iterator_repeats_its_error`, the scenario `ContinueAfterIteratorErrors`, and "iterateRange repeats its error instead of ending".
- **Cost.** One more call for each row in Python and C#.
