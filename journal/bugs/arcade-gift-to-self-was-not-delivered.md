# In the arcade example, a gift to oneself was not delivered

Found by a model acting as tester (model-labelled).

- **Symptom.** `give sword alice` by alice returned `ok`, and the inventory stayed empty.
- **Cause.** The item went to the mailbox, which the engine reads after a `written` event. A session's own commits cause none.
- **Fix.** Such a gift returns to the inventory in the same transaction.
- **Test.** `test_arcade_player_keeps_a_gift_to_itself`.
- **Cost.** None.
