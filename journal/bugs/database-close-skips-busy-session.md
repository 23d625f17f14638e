# `db.close()` did not wait for a session's pending commit

Found by a model acting as tester (model-labelled).

- **Symptom.** 29 of 30 numbered commits ended with `unknown_outcome` within 8 ms, although the manual promises a wait of up to 1 s.
- **Cause.** `close_all_sessions` skipped the sessions with a pending sequence, and waited only for acknowledgements.
- **Fix.** It closes those sessions too, and also waits for all pending sequences. None of 30 commits was unknown.
- **Test.** `DatabaseCloseWaitsForNumberedCommitOfSession`.
- **Cost.** `db.close()` takes 1 s if a connected node does not answer such a commit.
- **Limit.** A commit that still waits for a read has no sequence, and fails with `closed`.
