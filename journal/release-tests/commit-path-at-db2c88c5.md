# Independent test of the commit path (model-labelled)

No recorded run lost a confirmed commit, applied one twice, or broke serializability. Reading found four bugs, one of them a wrong answer. All four are fixed at db2c88c5.
The scripts that this page names are not part of the repository.

## Promises and checks

`recorded_run.py` starts separate processes and injects faults. `worker.py` records each call. `checker.py` replays the change feed serially, and compares it with the calls and with a final scan.

| Promise | Check | Planted violation detected |
| --- | --- | --- |
| P1: an acknowledged commit survives | It is in the feed and the final scan, with exactly its writes. | Yes (2) |
| P2, I10, I11: strict serializability | The reads of each commit, snapshot and read-only run match the replay. Versions follow real time. | Yes (3) |
| P3: a deposed leader commits nothing | Only through P1 and P2. | No separate check |
| P4: one decision, which a client can learn | No commit occurs twice, no failed call is applied, and `get_outcome` agrees, also up to 12 s later. | Yes (3) |
| P5: an election takes at most 10 s | The longest gap between acknowledgements. | Not planted |
| A fenced session commits nothing | Commits follow the order of the openings. | Yes |
| I14, I22: calls take effect in order | Versions follow call order. | Yes |
| A cluster fault ends no renewed owner lease | Leases with a TTL of 0.5 or 1 s stay live. | Not planted |
| H1, H2: only the owner commits | The group's row names the host at the commit's version. | Yes |
| H3, H6, H9: pooled IDs keep outcomes, and `NotOwnerError` is final | As for P4, with pools of 1, 4 and 1,024, and with reused host names. | As for P4 |
| H4: a cached snapshot has the host's writes and those before its claim | Each value is compared with the key's history. | Yes |
| H5: a request takes effect once | One commit for each request ID, and repetitions return its result. | Yes |
| H8: an ended lease is unconfirmed | `ended_lease_confirmed.py` | Find 3 |
| Rolling upgrade from 6b8db830, with rollback and old clients | All of the above during upgrade, rollback, upgrade and `tillerkv upgrade`. | As above |

`checker.py --plant` alters a real record in 13 ways, and detects all 13.
The checker once reported a cached snapshot wrongly: rule R5 lets it apply the host's own `add` to an older value. The check now allows exactly that case.

## Runs

| Commit | Runs | Checked commits | Faults | Configurations |
| --- | --- | --- | --- | --- |
| 97b2c0a1 | 5 | 251,368 | 121 | Upgrade; 66 and 76 nodes; partitions of 12 s; a small conflict index and client cache |
| dea890c9 | 4 | 273,412 | 158 | Hosts; upgrade with hosts; 66 nodes; 8 table servers with large values and changes of log members |
| 0652d726 | 4 | 140,330 | 313 | Upgrade of 66 nodes; 66 nodes; large values; a small host cache |
| 3adf9bf5 | 1 | 46,936 | 35 | Large incompressible values, with faults of log members |
| b61e362a | 1 | 302,573 | 65 | 76 nodes with hosts. Its server binary equals that of db2c88c5. |
| db2c88c5 | 3 | 225,749 | 122 | Upgrade with hosts; hosts; large values. On 3 cores. |
| d7dc2e9c | 1 | 64,199 | 30 | Hosts, after the last change of the reservation budget. On 3 cores. |
| Total | 19 | 1,304,567 | 844 | 276 of the faults are rolling restarts. |

The faults were SIGKILL, SIGTERM, long and repeated short pauses, and full, partial and one-way partitions. They hit leaders, standbys, proxies, table servers, hosts and all servers at once.
Others cleared the hosts' directory or revoked a host's lease. The longest gap between acknowledgements was 3.4 s; the longest fault of all servers lasted 3 s.
The machine was shared, at a load of up to 170, so the times are no measurements.

## Finds

Each passes without its trigger, and passes at db2c88c5.

| | Symptom and cause | Script | Fix |
| --- | --- | --- | --- |
| 1 | Of 60 concurrent transactions with 10,000 `clear_range` calls, 35 or 36 ended in `unknown_outcome` although all were applied, and `get_outcome` failed for 30 s (2 of 2 runs). The fair queue charged each resent copy again, so its backlog grew without bound. | `expensive_backlog.py BUILD 60` | be199bd0 |
| 2 | Before `tillerkv upgrade`, such a job delayed the small commits of other clients on its node for 4.9 s, against 0.25 s in 0.4.0 (1 run). All clients of the node had connection ID 0. | `expensive_backlog.py BUILD 15 version-4` | Landed with find 1 |
| 3 | Wrong answer: after a pause, an ended lease became confirmed again, and with a second fault `get_cached_snapshot` served a value from before the new owner's commit (4 of 4 runs, and 2 of 2). The leader confirmed renewals without looking at the lease. | `ended_lease_confirmed.py BUILD [cut-tables]` | 0652d726. It remains under a 0.4.0 leader, as documented. |
| 4 | A job with two concurrent expensive transactions starved beside a serial one, which committed 69 meanwhile (3 of 3 runs). Only a connection with a backlog kept its debt. | `expensive_starvation.py BUILD` | f1e5b4b1 |

## Leads

- By design, the job of find 1 takes 27 s beside small commits, against 3.6 s in 0.4.0.
- From reading only: a lease can end before one TTL has passed since its last confirmed renewal. That needs missed renewals, then one confirmed renewal, and then the failure of the leader and the holder's nodes before the next announcement. Commits stay fenced.
- Calls for an actor that slow transactions of other clients also wrote took up to 20 s on a host. I assume reservations and the pool of one session, and did not confirm that.
- Ordinary transactions failed with the reservation budget's error after failovers on separate machines. `budget_after_stall.py` does not reproduce that (2 runs). My record does not distinguish retryable from final conflicts, so it would not show it.

## Changed tests

| Area | Change | Verdict |
| --- | --- | --- |
| Leader | `ReservationLimitsTest` and `SlowFunctionTest` have a budget of 24 h. | Justified by the intended budget. Their workloads succeeded with the defaults of 0.4.0, and can now fail. |
| Leader | The `Recorder` accepts a final `conflict`. | **Weaker than needed.** It accepts every such conflict of a cached call, also with the default budget and a fast function, so it cannot report a budget that fires wrongly. It should accept one only in seeds with a small budget. The safety checks are unchanged. |
| Leader | `peer_codec_test` became `request_decoder_test`; new signatures. | As strict. `test_bad_input.py` covers the leader's reply to an invalid request. No test asserts `is_invalid`, or that a reused reply keeps no old field. |
| Elections | `OverloadedClusterKeepsLeader`, the two former expected failures, the test helper's commit. | Stricter. |
| Elections | `BusyLeaderKeepsLease` uses CPU time; the `HandoverRuleTest` fixture. | Justified by the intended rules. |
| Elections | Scenarios run without log compression. | Justified: they keep their load, and random seeds and one scenario cover compression. |
| Elections | `SpareThatSeemsSlowAtFirstStillReplacesIt` | Justified by the intended change. It no longer bounds the attempts with a spare that stays slow. |
| Hosts | Fields of the drivers. | Nothing is weakened. |
| Storage | `test_damaged_files_are_rebuilt` scrubs first. | Justified, but narrower: it no longer shows a repair without a scrub. |
| Various | Arcade TTLs, test phases, cluster versions, batch parts in the simulated network, `--opening-time`. | As strict, or justified. |
| Proxies | Packet budgets of 30,000 and 17,000 in the new `proxy_test.cpp`. | **Looser.** The first had failed with 28,078 against 28,000 before it was raised. They are performance limits of a new test. |
| Proxies | `LeaderReplacesProxyWhoseLinkIsTooSlow` | Justified by the replacement of proxies. It no longer checks that all nodes return to a proxy. |

## Not checked

- Unsynced writes after a power loss, and old, empty, full or damaged disks. The data was on tmpfs.
- Clock faults, TLS, zones, separate machines, and more than 76 nodes or about 11,000 commits/s.
- The replicas' logs for P3, reads during an election for P5, the balance of H7, and the removal of ended leases in H9.
- Hosts in any client but Python's asyncio, and its blocking client for find 3.
- Whether the runs with large values started the relay or a feed from peers. The release build has no counter for that.

## Later changes

Only the run at d7dc2e9c includes these. Small transactions are [exempt from the budget](../reservation-budget.md), so the two scenarios run with the default budget again.
The `Recorder` accepts a final `conflict` only in seeds with the small budget.
