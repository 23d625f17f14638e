# A budget for reservations

## Problem

A `run` that read all players, computed for 3 s and wrote one row reserved its reads after three conflicts. The leader then held every commit of the game for 2 s in every 3,
and the run failed anyway. The game's p99 rose from 1.6 ms to 5.9 s.

## Options

Only the last was built.

| Budget | Assessment |
| --- | --- |
| 100 ms | Fails a slow function that delays one writer |
| 100 ms and 100 commits | A game with 64 threads never has 100 commits waiting, and stops entirely |
| The sum of the delays so far | At 3,000 commits/s, 20 s are reached after 115 ms and 350 commits. A stall of the log would use it up |
| The sum of the expected delays (ff25a416) | The same report ends after 7 commits and 2 ms |

The request already tells how long its attempt took. Each commit that is held for the first time is charged the time until the next attempt should end. No clock runs, so elections and
stalls add nothing, unless they lengthened the attempt itself. Commits that ask for a reservation are not charged, since they contend for the same keys. Attempts under 20 ms
are exempt, so short runs never starve. Beyond 20 s the reservation ends, and the run's next conflict is not retryable.

## Result

The game's median p99 over three periods was 7.3 ms with the report and 5.0 ms without it, on a shared machine. In `ClientIsolationTest` it is below 20 ms, and 962 ms without the budget.

The cost is that slow functions fail which used to commit, such as one of 1.5 s against 60 callers of the same key. One that delays few commits may still delay them long:
4 writers for 5 s, or one for 20 s.

## Small transactions are exempt

That rule failed the game itself. With 200 engines on separate machines, 784 trades of two actors failed in 15 faults at 180,000 commits/s, and others under overload ([target-preview.md](target-preview.md)).
A stall or a slow read had lengthened their last attempt to between 40 ms and 4.6 s, and the pipeline of a popular actor then used up the budget at once. The advice to use a smaller transaction could not help them.

The leader cannot see how many rows a range holds, but it sees whose commits it delays. The budget now applies only once a reservation has held the writers of 24 different keys, which exceeds the 20 keys of the largest action.
The report reaches that after 24 commits. With 32, the p99 in `ClientIsolationTest` was 23 ms, above its limit of 20. A slow function on a few keys commits again, and delays their writers as in 0.4.0, so the paragraph above on its cost no longer holds for it. `SlowFunctionTest` and `ReservationLimitsTest` run with the default budget again, and fail without this rule.
It was not run on separate machines.
