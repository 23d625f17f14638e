# `purge` without the admin role waited for its whole timeout

Found by a model acting as tester (model-labelled).

- **Symptom.** It ran for an hour, and then reported an unavailable cluster.
- **Cause.** It took the table servers' refusal for a missing reply.
- **Fix.** `permission_denied` from a table server ends the command.
- **Test.** `test_purge_without_admin_role_is_refused`.
- **Cost.** None known. Not measured.
