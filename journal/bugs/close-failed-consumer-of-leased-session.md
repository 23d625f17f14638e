# `db.close()` made `consume` of a leased session fail

Found by a model acting as tester (model-labelled).

- **Symptom.** It raised `session_fenced` instead of returning.
- **Cause.** The close ended the lease, and with it the session, before it ended the consumer's wait.
- **Fix.** A close stops the consumers first.
- **Test.** `test_consumer_of_a_leased_session_returns_when_its_database_closes`, in all languages.
- **Cost.** None.
