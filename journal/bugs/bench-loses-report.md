# `bench` succeeded without its report

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Exit code 0 with standard output on a full disk. A snapshot in which a wallet was missing counted only as a failed
  read.
- **Cause:** `bench` had its own copy of the output and error handling. With a closed standard descriptor, any command could write
  its output to a file that it had opened later.
- **Fix:** `bench` uses `set_action`, and a missing wallet fails the run. Closed standard descriptors are reserved at the start.
- **Test:** `test_unwritable_result_fails_the_command`. Also `test_wallet_that_is_missing_in_snapshot_fails_run`.
- **Cost:** An error before the run exits with 2, 3 or 4 instead of 1.
