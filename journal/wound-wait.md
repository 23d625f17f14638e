# Contended runs are ordered by age

## Problem

The [first reservations](hot-keys.md) had no total order. Queue positions, a rule for overtaken requests, three hold limits and
four capacity limits approximated one, and eleven expected-failure tests showed runs that lost until their timeout.

## Options

| Design | Commit | Rule |
| --- | --- | --- |
| Positions | bc059e6 | An owner is never held. The others queue in arrival order |
| Age alone | 263d1d4 | Wound-wait: a commit is held while an older run reserves a key that it writes, at most until shortly before its own timeout |
| Age and cooldown (chosen) | b60f76f | The same, but a quarter of a reservation's duration is then left to faster functions, and a commit that owns no reservation waits once for the attempt in progress |

`ContentionWorkloadTest` runs 24 clients on three nodes for 30 simulated seconds, with a round trip of 1 ms, Poisson arrivals and
seed 1. One node's functions take 3 ms longer. An auction has one key. A guild bank has four, and a tenth of its calls update two.
Each cell is the p99 in ms of the fast calls on the median node / on the worst node, and then that of the slow calls. No call failed.

| Workload | Positions | Age alone | Age and cooldown |
| --- | --- | --- | --- |
| Auction, 90 calls/s | 46 / 78 | 48 / 65 | 51 / 66 |
| Auction, 120 calls/s | 65 / 127 | 80 / 93 | 78 / 95 |
| Auction, 60 calls/s, of which 2% take 200 ms | 422 / 503; 1,275 | 554 / 558; 1,252 | 467 / 480; 1,271 |
| Guild bank, 280 calls/s | 39 / 66 | 41 / 55 | 37 / 58 |
| Guild bank, 160 calls/s, of which 1% take 500 ms | 1,878 / 2,140; 5,297 | 2,643 / 2,783; 4,134 | 1,220 / 1,268; 3,911 |
| Expected failures that pass, of 11 | 0 | 8 | 9 |
| Passing tests that fail | 0 | 2 | 0 |

The middle column precedes the two corrections below. By age alone a fast writer waits for every slow function before it. The
worst node's p99 is at most 1.6 times the median node's in the chosen design, against 2.0 before. Separate machines were not measured.

The cooldown by itself gave 97 / 103 in the second row and 1,512 / 1,587 in the fifth. Omitting it after reservations below 20 ms,
together with the rule that a commit waits once, gave the last column.

## Wrong guesses

- Beyond a key's capacity, ten clients with a function of 300 ms committed 24 times, where the test requires over 40. The guess was
  that older requests preempted running attempts. Forbidding that made it 20, although it improved the workloads above. A trace showed
  reservations for runs that could no longer finish. Refusing those gave 36. The rest were resent copies, which carried the age and
  timeout of the first copy. The client now updates both.
- A commit that is held beyond its node's timeout is resent. Such a copy had a node timeout of 1 ms, so its reply could not arrive.
  A copy of a commit that may have landed now gets 7/8 of the remaining time. A resend takes up to 125 ms, so a call with
  a timeout of 200 ms still failed, and is now released before its node gives up.

## Cost and limits

A reservation can last 8 s instead of 2 s, so a function of 5 s now commits, and delays the writers of its keys for that long.
Reserved keys and scans share one `RangeIndex`, and expiry uses an ordered set, so no step visits all reservations.

If a function outlasts the other writers' timeouts, one side must fail, and it is the function. A caller's own retry loop has no age.
A conflict reserves the first 1,024 reads and the conflicting range. Beyond 2,048 held commits, 8 MiB of them, or 32 MiB of reserved
keys, commits pass and no reservation is granted. [Most of these limits were later removed](bugs/limits-of-reservations-starve-runs.md).
