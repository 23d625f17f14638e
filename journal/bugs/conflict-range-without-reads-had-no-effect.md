# A conflict range had no effect in a transaction without reads

Found by a model that listed the promises (model-labelled). 0.3.0 has it, and its manual named the exception.

- **Symptom.** A transaction called `add_read_conflict_range`, another client wrote in that range, and the first one still committed.
- **Cause.** Only a read chose a version, and without one the client dropped the ranges.
- **Fix.** The first such call records the newest version that the client has seen. Without a read, the commit is checked from that version. A fresher one would need a round trip,
  during which a write could be missed. Refusing the transaction would have broken programs for good, whereas a conflict is retryable.
- **Test.** `test_conflict_range_of_a_run_without_reads`, and `test_conflict_range_of_begin`, which had asserted the old behavior.
- **Cost.** On a new or idle client, such a transaction can be rejected for an older write, or as too old. Its second attempt has a current version. Time was not measured.
