# Half a transfer committed if the timer that held its transaction was due

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** With `call_later` and a delay of a few milliseconds, `run` stored the debit without the credit instead of
  failing.
- **Cause:** The event loop moves a due timer from its heap to the ready queue before it calls the handles of that
  iteration. The check for pending work, which is one of them, read only the heap.
- **Fix:** It also reads the timers in the ready queue.
- **Test:** `test_timer_that_is_due_in_any_iteration_causes_no_partial_commit`.
- **Cost:** One scan of the ready queue in each iteration that has a check.
