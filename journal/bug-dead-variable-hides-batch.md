# A dead variable of a queue worker hides its batch

Found by a model acting as tester (model-labelled).

- **Symptom.** A worker kept its last message in a variable, and the message's payload in a batch. The function did not await it, and half a transfer committed.
- **Cause.** The search omits the dead variable. The message's reference to the payload is then not counted, so the payload appears to be shared.
- **Fix.** For `wait_for(queue.get())`, this was a regression of 9ebaf19, whose exemption was removed; see bug-busy-worker-counted-as-idle.md.
- **Test.** `test_batch_that_shares_its_item_with_a_dead_variable_fails_the_run`.
- **Open.** The cases without `wait_for`, whose code is that of a08d667, are expected to fail. No fix was tried. The search would have to
  discount the references of objects that only dead variables own, as it does for finished frames.
