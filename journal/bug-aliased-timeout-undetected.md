# Half a transfer committed if a worker caught its timeout through an alias

Found by a model acting as tester (model-labelled).

- **Symptom.** The function of `run` passed its transaction to an older worker without waiting. The worker wrote in `except IDLE_ERRORS:`,
  or in a clause with an alias of `TimeoutError`, and `run` committed the earlier writes.
- **Cause.** Since 9ebaf19, the analysis of idle workers compared the identifiers of a clause with the names of `TimeoutError` and its bases.
- **Fix.** It resolves variables and attributes in the suspended frame, and runs no application code. An unresolved clause counts as a match.
- **Test.** `test_except_clause_is_matched_by_value`.
- **Cost.** A worker with a timeout fails the `run` if it reads its last item in or after a clause whose types come from a property or a slot.
