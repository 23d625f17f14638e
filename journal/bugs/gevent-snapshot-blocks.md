# Under gevent, `snapshot` blocked every greenlet

Found by a model acting as tester (model-labelled).

- **Symptom.** During an outage, the whole process stood still in `db.snapshot()`.
- **Cause.** That call waited for its operation directly, and not through `wait_for`.
- **Fix.** It uses `wait_for`.
- **Test.** `test_pending_snapshot_lets_other_greenlets_run`.
- **Cost.** None known. Not measured.
