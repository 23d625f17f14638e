# `replace-log` outlived its canceled replacement

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** The command printed progress forever after the learner had died.
- **Cause:** Its progress function had no failure case.
- **Fix:** It fails once a later topology names neither the learner nor the finished replacement.
- **Test:** `test_replace_log_fails_when_its_replacement_is_canceled`.
- **Cost:** None.
