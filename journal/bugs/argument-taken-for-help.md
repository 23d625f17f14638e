# An argument that starts with `-h` printed the help and exited with 0

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** `set KEY -h7Qk2` stored nothing, and `outcome -h7Qk2 1` exited with the code for a commit.
- **Cause:** CLI11 reads it as grouped flags, and help precedes its other errors.
- **Fix:** Before `--`, such an argument is refused, like any other that starts with `-`. `-h` and `--help` themselves still print
  the help. `--help=X` had the same effect, and is refused too.
- **Test:** Three cases of `test_ambiguous_arguments_are_refused`.
- **Cost:** None.
