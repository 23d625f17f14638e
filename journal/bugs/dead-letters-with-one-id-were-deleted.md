# A batch deleted dead letters that shared a message ID

Found by a model acting as tester (model-labelled).

- **Symptom.** Three messages with one ID failed in turn. A consumer of the dead-letter queue with `concurrency=8` received one,
  and the others were deleted.
- **Cause.** A claim took a second row with the same ID for outdated, which is true only of a message that can be replaced.
- **Fix.** The rule applies only to rows that share one body.
- **Test.** `test_dead_letters_with_one_id_are_all_handled_in_one_batch`.
- **Cost.** None.
