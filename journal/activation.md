# Opening sessions without delaying commits

## Problem

With cached sessions, the stall after a leader's pause was 104 ms, against 18 ms without sessions. Traces showed two causes. The load generator started 8,192 openings in one
iteration of its loop, which blocked that thread for 96 ms. On the node, those openings then held the credits and the queue of commits for 50 to 100 ms.

In trials, a separate queue on the node gained nothing alone, and took the stall from 54 to 33 ms once the first cause was gone. Starting fewer openings at a time gave 42 ms alone.
Pacing `open_session` inside the library left 39 to 109 ms, because the caller's own loop still blocked.

## Decision

The caller needs one call for many sessions, so that the library can choose when each starts.

- `open_sessions` starts 256 openings each millisecond, and keeps at most 2,048 in progress until their caches are loaded. An `open_session` therefore never waits behind more ranges than that. Neither number has been tuned.
- A node has separate queues and credits for `open_session`, and for `open_sessions` together with the acknowledgements of sessions.
- The leader decides 64 of them whenever no commit waits, and otherwise after every 256 commits.

Each opening is still a request of its own; a batch shares only the packet. One request for many client IDs would save the work for each message, and was not built.

## Results

Five engines opened 250,000 sessions in 1.2 and 1.9 s on a shared machine, with 12 to 13 µs of client CPU each. That is far from the goal of 2,000,000 in 2 s. While four of them took over
50,000 to 62,500 actors, their longest stall was 31 to 44 ms, the election included, but their p99 stayed above its limit for 0.8 to 1.6 s. See [owner-leases.md](owner-leases.md) for the conditions.

The gain of each change alone has not been measured. Without `--owner-leases`, the load generator still calls `open_session` 8,192 times at once.
