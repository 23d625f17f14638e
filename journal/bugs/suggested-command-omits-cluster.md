# The suggested `outcome` command asked another cluster

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** `set --addresses B` ended with an unknown outcome while `TILLERKV_ADDRESSES` named cluster A. The printed command
  reported the stored commit as not committed. Also, `restore` with two `--prefix` options restored only the last.
- **Cause:** The command had neither `--addresses` nor `--tls-dir`. Every repeated option took its last value.
- **Fix:** It has both, with the values that were in effect. An option whose value is a key, prefix or client ID cannot be
  repeated.
- **Test:** `test_suggested_outcome_command_names_the_cluster` and `test_ambiguous_arguments_are_refused`.
- **Cost:** None.
