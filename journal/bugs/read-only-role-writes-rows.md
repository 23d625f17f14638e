# The read-only role wrote durable rows

**Found by** a model acting as tester (model-labelled).

**Symptom.** Each validation with a generation and a new client ID stored a client row.

**Cause.** Every `VALIDATE` was exempt from the role check, but one with an unknown generation rewrites the client row.

**Fix.** `get_required_role` allows that role only validations without a client ID, generation, reservation token or mutations.
Under another's client ID, a validation could also delay that client's commits.

**Test.** `RequestPermissionsTest.ReadOnlyRoleValidatesNothingButReads`.

**Cost.** None.
