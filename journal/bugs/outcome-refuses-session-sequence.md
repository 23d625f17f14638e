# `outcome` refused the sequences of sessions

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Exit code 2 for every sequence above 2^63.
- **Cause:** The argument shared the limit of caller-owned sequences.
- **Fix:** It accepts all 64 bits, and the client library validates the number.
- **Test:** `test_outcome_accepts_sequence_of_session`.
- **Cost:** None.
