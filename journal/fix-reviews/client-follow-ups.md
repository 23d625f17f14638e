# Review of the clients' follow-up fixes

By a model acting as tester (model-labelled), at commit 35dc33a8. It covers the four fixes of [the first review](clients.md), and the lock that delays `fork` around OpenSSL.
The servers and clients ran as separate processes. These changes modified no existing test.

## Finds

[Cancelled commits and a `close` overtook the commits that waited for a check](../bugs/cancelled-commit-overtook-check.md), in four ways. It is fixed.
0.3.0 passes the three cases that ran on it.

## What held

These loads ran with that fix. The first three rows come from three runs of 25 s over TLS: one with faults, one with prefix restores, and one with both.
The faults were 26 partitions of up to 1.2 s, of the clients or of one server's port and mostly one-way, and 4 kills.

| Load | Result |
| --- | --- |
| C++ sessions with mixed sequences and short timeouts, whose unknown outcomes were repeated or resolved in random order | 13,954 commits in order; each of 5,882 unknown outcomes resolved truly |
| C, C++ and asyncio consumers that are stopped, closed or fenced, with 20 restores of the prefix that holds their queue | 4,475 remaining messages, each handled once; no dead letter with `max_attempts=1`, which only the run without restores used |
| A C program that forks while three threads connect and close | 1,789 children committed, and none hung |
| asyncio and uvloop: random checks, cancellations and closes | 10,902 commits in order; without the fix, this load fails |
| Forgotten tasks, timers and callbacks, with garbage collections at random points | 819 of 819 commits refused |
| `consume`, cancelled repeatedly at random iterations, with `max_attempts=1` | 1,222 consumers; 2,444 messages, each handled once |

## Leads

- By reading: a `run` that is cancelled while it waits for a check never starts. The end of `asyncio.run` therefore does not finish it. This is [fixed](../bugs/exit-dropped-run-behind-commit.md).
- Not tried: partitions that outlast the timeout of `consume`, the attempts of claims that a restore brings back, gevent, sanitizers, Python 3.12 and 3.13.
