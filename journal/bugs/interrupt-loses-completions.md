# A `KeyboardInterrupt` in the asyncio client's callback lost completions

Suspected from the code, and reproduced by a model acting as developer (model-labelled).

- **Symptom.** A signal handler raised `KeyboardInterrupt` inside `wake_tasks`, and the program resumed its loop. None of its 200 tasks
  received the result of its call within 8 s.
- **Cause.** The callback removed all tokens from the completion queue before it completed their futures.
- **Fix.** It removes them afterwards. The descriptor stays readable until then, so the loop repeats an interrupted call.
- **Test.** `test_keyboard_interrupt_at_each_instruction_of_wake_tasks_loses_no_completion`.
- **Cost.** One more native call for each batch. Not measured.
- **Limit.** An exception inside asyncio's own `call_soon` can lose the wakeup of one task, as for any future.
