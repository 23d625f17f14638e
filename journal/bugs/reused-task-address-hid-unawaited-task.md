# An explicit commit missed an unawaited task if its own task had the address of an ended one

Found by a model acting as tester (model-labelled). 0.3.0 has it.

- **Symptom.** One `wait_for` began a transaction, and a second one forgot to await a task and committed. 50 of 50 half transfers were stored.
- **Cause.** A scope identified its task by `id`, which CPython reuses. The committing task therefore took the empty scope of the ended one.
- **Fix.** A scope keeps a weak reference to its task.
- **Test.** `test_task_at_the_address_of_an_ended_task_has_its_own_scope`.
- **Cost.** One weak reference for each task that uses a transaction. Time was not measured.
