# How a client call ends

Three families of bugs had one cause: the client guessed something that only the caller knew.

## Unawaited work

**Problem.** A task, timer or worker that still held a Python transaction could write after its commit, which left half a
transfer. The client predicted whether each holder would use the handle, by heap inspection and bytecode analysis. Each fix
added a case, and 105 tests of lost data remained expected failures.

| Rule, in prototypes (model-labelled) | Of 105, fixed | Mistakes no longer detected |
| --- | --- | --- |
| A late call raises | 0 | 344 |
| The tasks of the function's context must finish | 13 | 214 |
| The handle must be unreachable | 104 | 3 |

**Decision.** The handle must be unreachable. A weak reference decides the common case. Otherwise `_reachability.py` tries, in order of
cost: iterations of the event loop, collections, and a backward search that stops at the frames of ended calls.

**Wrong guesses.**
- Iterations alone cannot be enough, because a pool's thread releases its arguments after it has delivered the result. The check
  therefore also sleeps, for 0.34 s in all, before it refuses.
- A backward search with a fixed number of holders refuses correct code with 3,000 objects that refer to the handle, and
  `gc.get_referrers` costs the heap's size times its argument count. The search passes 64 objects, and finds their siblings
  among the referents of known holders.
- The hook for coroutines that are never awaited has no public replacement: such a coroutine is destroyed before the function
  returns, and a warning filter can suppress its only public trace. It stays.

## The outcome of an interrupted run

**Problem.** Patches to `gather`, `wait_for` and `TaskGroup` traced an exception to its runs. Through `asyncio.wait` or AnyIO they found
none, and reported that nothing had run.

**Decision.** The C++ client stores the outcome in the call (`AcceptedCall`), and a `RunRecord` refers to it. Reading only the
exception's own attribute would still be wrong: `gather` keeps the exception of one child, whose run may have written nothing
while another's committed. So `get_interruption` answers only if the exception never left its task, or no other run was involved.

## Orderly ends

**Problem.** A script that called `submit` 20 times and ended stored nothing, and exited with status 0.

**Decision.** Each `run` and `commit` registers its deadline in a `CallTracker`, and `close` waits until it is empty or the last deadline has
passed. A counter would let one blocked function delay `close` forever. `close` polls, so a call pays for one uncontended lock and no notification.

Raising every unretrieved failure from `close` would break programs that inspect their futures after the `with` block, as they do with
`ThreadPoolExecutor`. It raises only those of discarded futures, and in an `ExceptionGroup`, because a bare retryable error would
invite a repetition of the whole block.

## Ends that run no exit handler first

**Problem.** The end of `asyncio.run` cancels every task before `atexit` runs, and an unhandled Ctrl-C in .NET raises no `ProcessExit`.
Both dropped started runs without a message.

**Decision.** A run that is cancelled while `asyncio.Runner.close` is on the stack continues, and raises the cancellation when it has
ended. A sentinel task could detect the same, but a program that gathers `all_tasks()` would wait for it forever. A function that awaits
other work cannot be resumed, so its run is logged.

The C# handler of SIGINT cannot know whether a later handler will cancel the signal, so it closes nothing. It waits only for the earlier
calls, and gives up after 5 s without progress, because a call may be waiting for that later handler.

## Late calls in Go and C#

Neither language can test reachability cheaply. A call after the function has ended invalidates its attempt, and all later attempts of
the run. Refusing the commit for an open iterator was built and removed: the conformance suite allows an abandoned iterator in every client.
