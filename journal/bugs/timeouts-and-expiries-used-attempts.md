# Timeouts and expiries used the attempts of healthy messages

Found by models acting as testers, and by one that read the code (all model-labelled). 0.3.0 has every case.

- **Symptom.** With `max_attempts=1`, a message became a dead letter although its handler had not failed. The triggers were a neighbor that blocked the event loop,
  an outage during a read in a cached session, a consumer that stopped before the handler, a `KeyboardInterrupt`, and a `close` in a signal handler.
- **Cause.** A timeout, a cancellation or the expiry of a single claim counted as the handler's failure. None of them identifies its cause.
- **Fix.** Every first claim is provisional, as only those of a batch were. If it times out or expires, the attempt is repeated alone, and only that one counts.
  This replaces the special case for cached sessions. Python releases the claim unused at a `KeyboardInterrupt`, and at a `close` on the handler's thread. The rows keep their format.
- **Test.** `tests/python/test_queue_batches.py`, and `test_first_timeout_of_a_handler_uses_no_attempt` in all languages.
- **Cost.** A handler that always hangs or crashes is called twice for each attempt. After a batch, each such message occupies its consumer for a timeout of its own.
  An earlier review rejected the fix for that reason, but a dead letter needs an operator, and a delay does not. Throughput was not measured.

## What has no fix

Two consecutive claims that both end before the handler still use one attempt (`test_two_consumers_that_stop_before_the_handler_use_no_attempt`, expected to fail).
Take the last commit that a consumer makes before it calls a handler. A consumer that dies just after that commit, and a handler that ends the process at its first
instruction, leave the same rows. A further commit before the handler only moves that point. So a rule that ever removes a message which crashes its consumers also removes a healthy one
after some number of such deaths. That number was one for each attempt, and is now two in a row.

A marker that `take_message` commits was designed, but not built. It would pass the test, whose consumers never call that function, while two deaths just after the marker would still use the attempt.
It would also add a commit to each repetition, and a row that a consumer of 0.3.0 never removes. A marker that follows the handler's start is lost with a handler that crashes at once, so that message would crash its consumers forever.

## Why no rule also keeps the number of calls of 0.3.0

In 0.3.0, a handler that always hangs was called `max_attempts` times. Now a message is a dead letter only if its own handler has failed that often. The two promises contradict each other.
With `max_attempts=1`, take a first call that times out. The old promise forbids a second call. The new one requires it if the cause was an outage, a paused process, or other code that blocked the event loop.
The consumer cannot know the cause, because a handler may wait for any other service, and nobody can ask a consumer that has stopped. `test_first_timeout_of_a_handler_uses_no_attempt` has both readings: its first call hangs, and its second succeeds.

| Rule, by reading | Calls of a hanging handler | A healthy message loses an attempt by |
| --- | --- | --- |
| Count each timeout and expiry (0.3.0) | N | Any one of them |
| Count a timeout if the handler has started alone, in an uncached session | N | An outage of that other service, or a blocked event loop. That was the earlier fix, which testers broke |
| Repeat only the last attempt | N + 1 | Any one before the last attempt, so that one real failure can then make a dead letter |
| Repeat each attempt (chosen) | 2N | Two in a row |

The further calls commit nothing, and cost only time. A wrong dead letter needs an operator.
