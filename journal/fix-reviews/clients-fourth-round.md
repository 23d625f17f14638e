# Review of the fixes to the clients, up to 9b57fd7b

A model that wrote none of the code reviewed them (model-labelled), on an overloaded machine. It found no regression against d600c529, and three cases that the fixes had missed.

## Finds

| Find | Kind | Failing runs | Failing controls | State |
| --- | --- | --- | --- | --- |
| During a brief TLS refusal, the repetition of a committed caller-owned sequence gave `permission_denied`. A program that took this for a rejection paid twice. 0.3.0 has it. | Wrong answer | 3 of 3 | 0 of 1 | Fixed by c011640a |
| Such a refusal during a queue's handler used an attempt, and made a dead letter. | Other | 3 of 3 | 0 of 1 | Fixed by 8904b690 |
| With an audit hook, the collector's callback still ran Python code. A commit then missed a timer, and stored half of a transfer. | Other | 3 of 3 | 0 of 1 | Fixed by e0643486 |
| With that hook, 12 and 14 of 100 signals were still lost. d600c529 lost 77 and 78, and 0.3.0 none. | Other | 2 of 2 | 0 of 1 | Open, as a known issue |

The script of each of the first three was rerun once after its fix.

## Verdicts

| Commit | Checked | Verdict |
| --- | --- | --- |
| 20ba18ed, several libraries | Real processes. 48 runs of the installed wheel, the library of the Debian package, Python's protobuf and a plug-in that uses reflection: each order, local and global symbols, TLS, threads, forks, and pending commits at the exit. 5 runs of the installed static C++ client with `libtillerkv.so`. Three copies of the Node.js addon in one process. The loads below, with a preloaded library that aborts at a descriptor's use. | Holds |
| dd933752, e0643486, the collector's callback | Real processes. 0 of 100 signals lost with asyncio and with uvloop, against 75 and 72 before. `tests/python` passed on Python 3.12 and 3.13 (1,899 each), and its two affected files again after e0643486. | Holds, except with an audit hook |
| 9679bcc0, stopped workers | Real processes. 0 of 20 delayed terminations were wrong. Workers that close, idle, exit, throw or are terminated end as before. The tests of the installed npm package pass. | Holds |
| c318973e, c011640a, 8904b690, TLS refusals | Real processes. Both original scripts; a read-only role, a reduced role and a foreign CA. Handlers that always fail by a system key or by another database's refusal still make dead letters. | Holds after the two later commits |
| 8bd91d79, freed pages in C | Its script on real processes; otherwise read | Holds |
| d2ee5a01, exhausted sequences | Real processes, one run. Two cached sessions used up their sequences on full disks. Then 3,647 reads, 730 failing functions and 704 explicit commits saw the right value. With space, a fence and a foreign write were seen, and writes resumed after 1 s. | Holds |
| accc668c, 8108c078, and the tests that dd933752 changed | Read and repeated | As strict as before. Each new repetition verifies that nothing was committed |
| 1e225c4d, journal | Only read | No objection |

- A load in Go, C#, Node.js and Python under faults had no violation: 49,404 transactions (19,714 committed) on servers of 2e903de6, and 21,258 (7,043) on servers of 0.3.0. Both used the clients of 2e903de6.
- The 54 new or changed cases in pytest up to 2e903de6 passed 5 times, and 3 times on one core. The later ones for audit hooks passed 5 times on one core, and the unit tests of refusals and exhaustion 10 times.
- The tests of 20ba18ed, 8bd91d79 and dd933752 fail on d600c529. The others were not run there.

## Leads and gaps

- On full row disks, all 59,290 explicit read-only commits of a busy cached session were `aborted` behind refused calls, until its sequences ran out. The error is retryable. This was not compared with d600c529.
- Under a lasting refusal, each `session.close()` now waits for its timeout. The journal states that cost.
- The Python packages of protobuf and grpcio from their makers were not tried.
- Not run: the NuGet package, the addon of 0.3.0 beside the new one, a refusal after an earlier copy of `open_session` without a lease, sanitizers, and timings.
