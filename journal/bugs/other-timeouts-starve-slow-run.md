# Open: the timeouts of other commits starve a slow `run`

A tester, which is a model, found both cases on real processes (model-labelled). Both are regressions of 4e1f5a7 against a08d667; 7d41fee starves every such function.
That change stays, because without it the other commits fail with `unknown_outcome`.

## A later commit of the same session

- **Symptom:** A session's function of 1 s on a hot key reaches its timeout while the session also writes another key with a timeout of 0.5 s. In the simulator, 300 ms is enough.
- **Cause:** The later commit's deadline releases the slow request, which runs again and is absent when its turn comes.
- **Rejected attempt:** The released request could reserve if the owner was younger, or if it was the first in a cooldown. No slow call failed in ten simulated
  mixes. But with four such sessions, 17 of 2,339 short writes failed in one mix, from none, and the fast writers' longest call rose from 1.0 to 9.5 s in another.
- **Test:** `SlowRunBeforeSessionWriteWithShortTimeout`, an expected failure.

## Writers near their timeout

- **Symptom:** A function of 1.2 s never commits beside 400 callers that overload its key and have a timeout of 5 s.
- **Cause:** They spend most of it in their client's queue, and a reservation yields to the remaining timeout.
- **Rejected attempt:** Every reservation held commits until its end, as a short one does. The slow function then committed in both cases, but other calls failed,
  also in `LongReservationFailsNoCallWithShortTimeout`. The leader cannot tell this from [a short timeout](reservation-outlasts-writer-timeout.md).
- **Test:** `SlowRunAgainstWritersNearTheirTimeout`, an expected failure.

### No rule satisfies both sides

In that test, each of 400 callers always has a call in progress that reads the key, waits 5 ms and writes it, with a timeout of 3 s. Their commits are at least 5 ms apart (P2).
If the slow function commits, none of theirs does for 1.2 s. The last of the 400 calls that are waiting when that interval begins then commits over 1.2 + 399 x 0.005 = 3.195 s later, which is after its timeout.
So either the slow function or a writer fails, and the manual promises that a delayed writer is released before its timeout.
