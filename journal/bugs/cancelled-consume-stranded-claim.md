# Cancelling asyncio's `consume` stranded a claim

Found by a model acting as tester (model-labelled).

- **Symptom.** The claim committed after the cancellation. Its message waited for the timeout, and lost an attempt.
- **Cause.** Nothing released a claim that no task received.
- **Fix.** A consumer that stops releases its unused claims; see [the dead letters](unfailed-messages-became-dead-letters.md).
- **Test.** `test_cancelled_consumer_returns_its_messages_unused`.
- **Cost.** None.
