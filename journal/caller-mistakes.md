# A caller's mistakes

## Problem

Scripts against 0.1.0 lost an item through a missing `await`, committed half of a transfer after a caught `TypeError`, and
paid twice through an argument that Node.js ignored. Each call reported success. The rule now is that a mistake fails
the transaction as well as the call. The options below were compared by reasoning and by those scripts.

## Detecting a missing `await`

| Option | Result |
| --- | --- |
| Wait for the reads before the commit, as 0.1.0 did | The helper's write comes after the transaction is sealed, and only the helper sees that error. |
| Count the reads in progress in the C++ client | Needed, and not enough: a read can end on the client's thread before Python or JavaScript has received it, so the result depends on timing. |
| Also count in each binding, until the caller has the result | Chosen. It misses an asyncio task that has not started. |
| Always yield to the event loop before the commit | Finds that task, but adds loop iterations to every `run`. |
| Yield only if something still refers to the transaction | Chosen. A weak reference shows that in the usual case nothing does. The same test tells `map(tx.clear, keys)` from an iterator over rows that were already read. |

The most common form in Python is a coroutine that is created and dropped. It never runs, so the transaction sees
nothing. CPython reports it only by calling a private function of `warnings`, which `tillerkv.aio` wraps. A warning
filter was rejected, because an exception in a finalizer is ignored.

Work that waits for something else and only then uses the transaction cannot be told from a program that keeps the
object to read its `commit_id`. That late call fails, and the commit stands.

The checks cost about 2 µs of the Python thread's time for an asyncio `run` with one read and two writes: 28.3 to 30.5 µs
against 25.7 to 29.7 µs, in three alternating runs on a busy machine.

## Fresh reads in `begin()`

The first read waits for the leader's confirmation, and then lets the node choose the version. Reading at exactly the
confirmed version was rejected: a node delays first reads under load, and the snapshot would age meanwhile. Sending both
requests at once saves nothing on a busy cluster, where the node's version is usually below the confirmed one.

## Daemon threads at exit

Python 3.11 ends a daemon thread with `pthread_exit` when it takes the GIL during finalization. The module had guarded its
own wait, but creating an exception runs Python code too, and the unwinding then released objects without the GIL.
Blocking such threads from an `atexit` handler was rejected, because a later handler may join one. The module now stops
the unwinding around its two calls into the interpreter, takes lists instead of iterators, and pauses garbage collection
while it builds containers.
