# Importing the Python package made a program lose Ctrl-C, and could hide unawaited work

Found by a model acting as developer (model-labelled), from a warning of pytest in CI. 0.3.0 does not have it.

- **Symptom.** A program that only imported `tillerkv` and allocated lists lost 67 of 100 `KeyboardInterrupt`s. Any exception of a signal handler was affected, such as the
  `SystemExit` of one for SIGTERM. If the signal preceded a collection, an explicit `commit()` also missed a timer that held its transaction, and stored half of a transfer.
- **Cause.** The package had a Python function in `gc.callbacks`. A signal that arrives during a collection stays pending until the next Python code, which was that
  function, and the collector discards the exceptions of its callbacks. An interrupted call also failed to record the work that the collection promoted.
- **Fix.** The callback is C++ and runs no Python code, so the handler runs after the collection. The same program then lost none of 100. The package has no other such callback.
  Its `__del__` methods can still receive a signal, as any finalizer can, but only if the collection frees such an object.
- **Test.** `test_signal_during_a_collection_is_raised_and_hides_no_work`. `test_interruption_at_each_call_inside_submit_blocks_no_later_call`, which printed the warning,
  could have ended its loop early and failed. It now also disables the collector, because of finalizers.
- **Cost.** About 80 more lines of C++, in place of 25 of Python. Time was not measured.
- **With an audit hook.** A second model found that `gc.get_objects` and `gc.get_referents` call such a hook, which is Python code. With one, and an open asyncio transaction, 12 and 14 of 100 signals were still lost.
  After a failed callback, the transactions that were open now search all generations at their commit, so no work is hidden (`test_signal_in_an_audit_hook_hides_no_work`).
- **Open.** That signal is still lost (`test_signal_in_an_audit_hook_is_raised`, expected to fail). Python 3.11 cannot list a generation without the hook. Raising the exception later, through `Py_AddPendingCall`, was not built:
  the callback cannot tell a signal handler's exception from the hook's own, which would then appear in unrelated code.
