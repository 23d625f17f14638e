# A repeated commit with a message ID got `sequence_reused`

Found by a model acting as tester (model-labelled).

- **Symptom.** A second process built the same transaction, which called `enqueue` with an ID, and committed it under the same
  sequence. It did not get the stored outcome.
- **Cause.** Both rows of such a message held a random token, and the leader compares a hash of the mutations.
- **Fix.** The commit fills in the token, as a hash of its client ID and sequence and the call's index. A hash of the arguments
  would have given a replacement its predecessor's position.
- **Test.** `test_repeated_commit_of_a_message_with_an_id_gets_its_outcome`, in all languages.
- **Cost.** None.
