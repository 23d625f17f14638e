# After a brief TLS refusal, a session's older commit overwrote a newer one

Found by a model acting as tester (model-labelled). It is a remaining form of [an earlier bug](caller-sequences-overtook-each-other.md).

- **Symptom.** A session's commit with a caller-owned sequence had an unknown outcome. All nodes then refused the client's certificate for a moment. After the repair, a newer commit succeeded,
  and the repetition of the older one overwrote it, in 3 of 3 runs.
- **Cause.** The session took `permission_denied` for the leader's answer to its `GET_OUTCOME`. That error comes from a node or a handshake, and says nothing about an earlier copy.
- **Fix.** Only `invalid_argument` and `too_large` prove that no copy can take effect. Five other requests had the same mistake; a second model found the first. A commit with a caller-owned sequence reports `unknown_outcome`, since another process may have sent it.
  After an earlier copy, `delete_client` and `open_session` now report `unknown_outcome`.
  The release of an undelivered claim, and the acknowledgement that releases a closed session, are repeated, so `close` no longer succeeds without it.
  That model also found that a refusal during a queue's handler used an attempt, and made a dead letter. It no longer does.
- **Test.** `CommitTest.*RefusedCertificate*` and `RefusedCertificateUsesNoAttempt`. The changes of `open_session` and of the undelivered claim have no test of their own.
- **Cost.** While its certificate is refused, a commit that waits for an earlier outcome, and the `close` of a session, fail only at their timeouts, as in an outage.
