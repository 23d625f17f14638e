# A `close` in a signal handler waited for its timeout if a `run` had just begun

Found by a model acting as tester (model-labelled). 0.3.0 was not run.

- **Symptom.** In a loop of blocking runs, 16 of 1,200 calls of `lease.close()` in a signal handler waited for their whole timeout.
- **Cause.** `close` abandons the runs of its own thread, but `run` recorded its attempt only some statements after it had begun.
- **Fix.** `run` records a list first, and begins the attempt into that list without a bytecode in between. This also covers the `close` of a session or a database.
- **Test.** `test_close_of_a_lease_at_each_line_of_the_start_of_a_run_does_not_wait`.
- **Cost.** One list for each call. Time was not measured.
