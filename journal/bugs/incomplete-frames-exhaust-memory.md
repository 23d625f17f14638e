# The incomplete frames of many connections exhausted a node's memory

**Found by** a model acting as tester (model-labelled).

**Symptom.** 24 connections that each sent 32 MiB of a larger frame took 765 MiB at a node.

**Cause.** The frame limit applied to each connection alone.

**Fix.** `FrameBudget` limits the buffered bytes of all incomplete client frames to 256 MiB, and closes a connection with
`overloaded` beyond that. The oldest frames, up to an announced 128 MiB, are exempt, so that clients with large commits cannot keep
closing each other. Of the others, [the longest stalled](stalled-frames-evict-arriving-frame.md) is closed. Pausing input was rejected,
because stalled frames would then block other clients' large commits. A connection also releases its input buffer after a frame.

**Tests.** `tests/operations/test_connection_memory.py` and `FrameBudgetTest`.

**Cost.** A closed client reconnects and sends its requests again. 64 clients each committed 9 MiB at once through one node at
1 Gbit/s: 20 of their connections were replaced, and each commit was applied once, in 17.5 s against 16.5 s before (one run each).
