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
nothing. CPython reports it only by calling a private function of `warnings`, which `tillerkv` wraps. A warning
filter was rejected, because an exception in a finalizer is ignored.

The checks cost about 2 µs of the Python thread's time for an asyncio `run` with one read and two writes: 28.3 to 30.5 µs
against 25.7 to 29.7 µs, in three alternating runs on a busy machine.

## Work that waits before it uses the transaction

A task that sleeps and then writes has no read in progress, so the checks above committed half of its transfer. It must be
told from a program that keeps the object for its `commit_id`, and from a background task without the transaction.
The figures are the Python thread's time for a `run`, in three alternating runs on a busy machine.

| Option for asyncio | Result |
| --- | --- |
| Fail whenever the transaction is still referenced | Breaks `return tx` and an actor's `self.tx = tx`. |
| List the tasks that the attempt created | Misses stored coroutines and timers. |
| `gc.get_referrers` | Traverses the whole heap for each level of references. |
| Search the collector's generations, up to the transaction's own, for coroutines and timers that hold it | Used at first. It missed older tasks and broke other threads; bugs/heap-search.md describes its replacement. |

The search follows an object only if pending work holds all references to it. Otherwise an actor's background task would
fail every `run` that sets `self.tx`. A dropped coroutine is destroyed before the search, so the wrapper in `warnings` stays.

A `run` that retains nothing executes no new search: 30.7 to 35.7 µs against 30.5 to 36.2 µs. One that sets `self.tx`
costs 20 to 50 µs more. We had assumed that other references are rare, but a reference cycle around each transaction raised
a `run` from 43 µs to 5.4 ms, with 64 concurrent callers and a million objects. Two bounds reduced that to 45 to 73 µs. A search
without a result is not repeated for 100 times its duration for the same function and reference count, and it skips large
containers, one of which had made a single search take over a second.

Node.js 20 has no equivalent. Promise hooks show that an attempt left a promise pending, but not whether its continuation
holds the transaction, so they would also fail a background task. They raised an `await` from 50 to 92 ns to 84 to 166 ns, in
the whole process. Only a forced full collection shows that the transaction is still referenced. That took 3 ms on an empty heap
and 48 to 62 ms with a million objects, for every `run` that starts a background task, and it does not name the referrer.
There the late call throws, and the commit stands.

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
