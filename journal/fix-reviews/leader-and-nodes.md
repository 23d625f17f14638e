# Review of the fixes of the leader and the nodes

This review is model-labelled. Its model wrote none of the reviewed fixes. It tested a001f010 on real processes, and then fixed two of its three finds.
The machine's load average was 80 to 137 on 32 cores.

## What was tried

Eight runs recorded the clients' requests and replies under faults, and an earlier tester's checker replayed them serially. The last three ran on later commits, up to 0a7fad15.
Two began on servers of 0.3.0, and one of those completed the rolling upgrade. Three ended early at the disk limit that the review set.

| Recorded | Count |
| --- | --- |
| Commits | 749,946 |
| Unknown outcomes | 27,061 |
| Imports and prefix restores | 659 |
| Faults | 279 |

The faults were kills, pauses and partitions of nodes, table servers and zones, packet loss, power losses, file errors, full, slow, old, erased and damaged disks, clock steps, and lost shards.
No commit was lost, and no value was wrong. The checker objected only in the run with lost shards: to 12 refused reads of a refilled range at earlier versions,
and to one import that replaced lost rows. The manual describes that import, and those versions no longer exist.

| Other trial | Result |
| --- | --- |
| 17 outages and partitions of up to 8 s on seven nodes, most of the log, some with the leader's death | All 170 open transactions without a conflict committed, and all 170 with one were rejected. No healthy lease ended, also behind a load balancer. |
| 17 faults of five nodes, with a TTL of 1 s | No healthy lease ended, and each silent one did. |
| `trust` after lost commits, while the standbys keep their history | Every node reported the fork. |
| 2,040 writers of two keys with overlapping reservations | None of 957 unrelated calls failed. |
| 500 to 6,000 feeds with old or expired cursors on one node | A current feed waited at most 2 s. |

## Finds

- [Many current feeds fell behind without bound](../bugs/paced-rounds-starved-current-feeds.md). A regression; fixed.
- [The limit on ended leases blocked the takeover of their actors](../bugs/limit-of-ended-leases-blocked-takeover.md). A regression; fixed.
- Replacing all three disks in turn loses an open snapshot that lies between two imports of a range. 0.3.0 does so too. [Fixed later](../bugs/snapshot-between-two-imports.md).
  An empty replica replays each publication without its files, and clears the range at that version,
  so no copy can begin below the last one. Omitting that clear for a range that is already missing might fix it. That was not tried.

## Changed tests

- `PopularActorTest` is as strict as before: the same load and both limits of 50 ms remain, and the omitted case is back as an expected failure.
- The simulated network gained a hook for a load balancer. No assertion of another test changed.
- This review changed `EndedLeasesThatOwnIdsAreLimited` to the new limit, and added an assertion.

## Leads

- If the snapshot precedes both imports, it stays readable, but `wait` fails after the second disk until it is closed.
- 6,000 feeds with old cursors on one node, three times its limit, caught up in 24 s with 0.3.0. Now 2,189 had after 30 s. Each is one run. At 2,000 feeds both took 6 to 8 s.
- By reading, a manual lease is renewed for as long as every confirmation takes longer than its TTL.
- The waits of a `purge` for an open snapshot are documented, so their expected failure needs a decision: which of the two yields, and when.
