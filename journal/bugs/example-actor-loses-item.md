# The example actor lost items

Found by a model acting as tester (model-labelled).

**Symptom.** Two players each minted a sword, and one gave it to the other. One sword remained. An actor with over 50,000
items in its mailbox exited at every start, and an item given to a name of over 248 bytes could never be received.

**Cause.** The inventory had one row for each name, which a second item overwrote. One transaction read the whole mailbox.
Names were limited in characters, and client IDs in bytes.

**Fix.** The row holds a count; the empty value of an existing row means one item. The actor takes 1,000 items for each
transaction, and limits names to 100 bytes.

**Test.** `tests/examples/test_examples.py`: `test_arcade_actor_keeps_every_item_with_the_same_name`, which spans two
batches, and `test_arcade_actor_refuses_a_recipient_whose_client_id_would_be_too_long`.

**Cost.** None.
