# Messages that no handler had failed became dead letters

Found by a model acting as tester (model-labelled).

- **Symptom.** It happened after a `close`, behind other handlers of a cached session, in the batch of a message that crashed its
  process, and while a restore had reserved a key that the handler wrote.
- **Cause.** A claim counts an attempt in advance, and nothing took it back. After a `close`, the release was refused like any
  other call.
- **Fix.** `QueueClaims` follows each claim to the end of its handler's run, and releases it by itself, in a call that `close`
  waits for. The release takes the attempt back unless the handler has started and failed. A claim of several messages sets a bit
  in their keys. If it expires, each is claimed alone, and the attempt is taken back. Consumers of 0.3.0 treat the bit as a part
  of the versionstamp.
- **Test.** `test_close_uses_no_attempt_and_keeps_the_order` and
  `test_reserved_range_uses_no_attempt_and_blocks_no_other_message`, in all languages, and `tests/python/test_queue_batches.py`.
- **Cost.** After a crash, that batch's messages are handled one at a time. A crash between the claim of a single message and its
  handler still counts, because the rows cannot show whether the handler had started.
