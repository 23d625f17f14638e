# Unordered sequences timed out, and blocked a node

**Found by** a model acting as tester (model-labelled).

**Symptom.** Of 20,000 concurrent commits under one client ID in random order, most ended with `unknown_outcome`. They kept the node's credits,
so its other clients waited too.

**Cause.** A sequence below the highest overflowed one needs a read of the store. The loader read one sequence at a time, each after
the commit of the previous one, and then queued all of the client's requests again.

**Fix.** One load reads the outcomes of up to 1,024 waiting sequences. The resolver updates them with each decision, so a copy that follows
its original needs no further read, and is never applied again.

**Tests.** `UnorderedSequencesAndTheirCopiesShareReads` and `ConcurrentRequestsGetTheRepliesOfSequentialOnes` of `CommitPipelineTest`.

**Cost.** None in format or protocol.
