# The `close` of a session or a lease fenced earlier calls

Found by a model acting as tester (model-labelled).

- **Symptom.** A delayed `commit` got `session_fenced` from a `close` that followed it. So did a cached session's queued calls, if
  the last of them timed out during `lease.close()`.
- **Cause.** A session tracked its runs, but not its commits. A lease waited only for the last call of a cached session.
- **Fix.** A session tracks both, and a lease waits for every call.
- **Test.** `SessionTest.CloseOfSessionOrLeaseWaitsForEarlierCommit`, and
  `test_closing_a_lease_waits_for_all_calls_although_the_last_one_times_out` in all languages.
- **Cost.** None.
