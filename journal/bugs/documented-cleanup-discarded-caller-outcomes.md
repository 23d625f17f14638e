# The manual's cleanup after a crash discarded the outcomes of caller-owned sequences

Found by a model acting as tester (model-labelled).

- **Symptom.** A session had committed only under the caller's sequences. Its successor acknowledged `last_committed_sequence`, as
  the manual advised. A repeated payment then got `outcome_discarded`.
- **Cause.** That number is the highest of both kinds of sequence, and an acknowledgement discards the kind that it names.
- **Fix.** The manual's code acknowledges it only above 2^63. The library cannot tell the old advice from a deliberate
  acknowledgement. Reporting only assigned sequences would restart the numbering of programs that continue from
  `last_committed_sequence`, and their new commits would be taken for repetitions.
- **Test.** `test_cleanup_of_a_successor_discards_only_the_outcomes_that_sessions_assigned`, which runs the code of the page.
- **Cost.** A program that copied the old advice and owns sequences must add the condition.
- **Still open.** `test_unconditional_cleanup_keeps_the_outcomes_of_caller_owned_sequences` is expected to fail. Its calls are exactly those of a successor that reads `last_committed_sequence`,
  records that payment as done, and acknowledges it. That acknowledgement must discard the outcome and bar the lower sequences, so no library can serve both programs.
