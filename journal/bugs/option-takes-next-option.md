# An option without a value took the next option

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** `clear KEY --end= --json` cleared the range up to the key `--json`. `scan + ++` lost its end bound, and `--limit
  010` meant 8.
- **Cause:** CLI11 2.1.2 treats `--name=` like `--name`, takes any next argument as the value, reserves `++`, and parses integers
  with `strtoull` in base 0. Its source shows two more cases: `--yes=` counted as given, and `-1` wrapped around.
- **Fix:** `parse_arguments` passes `--name=` on as an empty value. It refuses a flag with an empty value, an option followed by
  another option or `--`, and `++`. Every integer option is decimal and unsigned.
  A second tester deleted rows with a misspelled option after `--end`, so a separate key that starts with `-` is refused too.
- **Test:** `tests/cli/test_arguments.py`.
- **Cost:** A value that is also an option of the same subcommand needs `=`.
