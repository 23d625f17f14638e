# Each refused asyncio run searched the heap on the event loop

Found by a model that ran the tests of 0.2.0 (model-labelled). 0.3.0 has it.

- **Symptom.** 500 concurrent runs, each with a forgotten task, took 33 s of CPU time to be refused, and 19 s in 0.3.0. Other tasks waited meanwhile.
- **Cause.** A refusal came only after every proof of unreachability had failed. Those collect and visit the whole heap several times.
- **Fix.** A bounded search first follows the references of the pending tasks and timers, and of the function. While it finds the transaction, no proof can hold, so the heap is not visited.
  The waits are unchanged, so a holder that ends in time is still accepted. In the last 128 iterations, only every 16th tries the quick proof.
- **Tests.** `test_refusal_for_a_live_holder_causes_no_visit_of_the_heap`. A tester found that a first version took an unreachable future for a holder (`test_unreachable_old_future_with_a_callback_holds_no_transaction`).
- **Result.** 500 refusals take 2.1 to 2.4 s if a task, a timer or a closure holds the transaction, and 4.0 s for blocks. Each figure is from one run on an overloaded machine.
- **Cost.** A holder that ends after more than 20 iterations is noticed up to 15 iterations later. A mistake whose holder lies beyond the 4,000 references of the search still causes the visits.
