# `run` refused an iterator over rows that it had read

Found by a model acting as tester (model-labelled).

- **Symptom.** With the transaction in a context variable or a global variable, such a result raised `TypeError`.
- **Cause.** Any path through the context or the module's variables counted.
- **Fix.** The trace follows only the variables, and the attributes of modules and classes, that reachable code names.
- **Test.** `test_iterator_is_refused_only_if_its_code_reaches_a_global_transaction`.
- **Cost.** A name that the code computes is not followed.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). `test_run_may_return_an_iterator_over_its_rows`.
