# Test of the core at d600c529

A model acting as tester wrote this page (model-labelled). It wrote none of the code, and ran unchanged programs as separate processes.
The load average was mostly 100 to 340, so no run checked latency. No run lost an acknowledged commit or returned a wrong row.

## Finds

- **`set_max` on a damaged block of a file that was just imported made a replica erase its row store without end**, in 3 of 3 runs. With the damage in a different row on each replica,
  no key was readable, in 2 of 2. The controls, with `set`, kept every row and erased nothing. 70c93add fixes it.
- **A replica with a new disk dropped the open snapshots of a shard that an import or a prefix restore had left empty**, in 3 of 3 runs. `wait` did not return after the second disk,
  and the snapshot was lost with the third. The control passed twice. 0a3ba8d4 fixes it.

On a build with both fixes and 1ed5a38f, each script passed once. So did 30 rounds of damaged import files with `set_max`, and two model runs with 57 range repairs and 75,234 reads.
The run with erased disks still had one snapshot on a single replica, against five times before. Imports were published during those rebuilds; see the leads.

## What ran

| Run | Size | Result |
| --- | --- | --- |
| Recorded history of all request types, with the default faults: once with a standby cluster, once with two at a time on ext4 | 220,271 commits; 68 faults | No violation. The checker detected the first 4 planted ones, and its self-test was then stopped |
| The same through a rolling upgrade from the real 0.3.0 | 54,250 commits; 69 faults | No violation. One commit took 12.8 s, across a power loss, two restarts and two killed leaders |
| The same with lost shards | 69,121 commits; 54 faults | Six reports of unreadable versions. The three that it printed are correct errors, below the version of a refill |
| Log faults with drains and duplicated servers | 25 episodes; 37,606 commits | No violation |
| Log faults with file errors and full disks | 1 run | It ended at the known issue of an erased member after a power loss, so its history was not checked |
| Disk bindings (7bbd59ab): a minority of three or five members alternates between copies of its disks, with power losses, interrupted elections and `trust` of the intact ones | 3 runs; 25 episodes; 43,918 commits | No violation and no fork. One copy stopped with "may have forked", as documented |
| Handovers: SIGTERM, pauses during it, slow links and commits of 8 MB | 51 handovers; 29,503 commits | No violation. The longest stall was 3.8 s |
| The handover rule (c5458946): a voter lacks 9 MB on links of 6 to 20 Mbit/s | 7 runs | At most one handover in each. Six committed after 15 to 44 s, and one not within 72 s; see the leads |
| Each replica, cached sessions, watches and long snapshots against a model. Repairs met crashes, pauses, drains, file errors, full disks, damaged manifests and an upgrade | 7 runs; 287 range repairs; 297,016 reads; 14,271 cached snapshots; 2,322 watches | No wrong answer. An eighth run was stopped when its disks filled, which had also revoked three snapshots |
| Removed damage (943b3573): damaged blocks, filters, indexes and footers of imported files, with deletions at once | 122 rounds | No wrong answer, and no erasure for repeated damage. Only about two rounds reached damage without a location, fewer than the five that the old bug needed |

## Leads of earlier pages

- Snapshots that end after successive faults: the second find is one cause. The others that were traced are damaged history files, which are discarded and never copied again, and revocations for disk space.
  A run of 33 kills, power losses, erasures, old disks and drains, without damage or imports, lost none.
- No `outcome_discarded` was wrong in the recorded histories.

## Leads left

- By reading, a publication with real files still completes a range that is being copied or repaired, without its earlier versions. That probably explains the remaining single replica above. `status` reports it.
- On slow links a takeover took three or more times as long as the transfer of the record: 15 s at 20 Mbit/s. Leaders were replaced while their round trips took 1 to 2 s, which is the known issue.
  In one run, that continued for 72 s although one node had a fast link.
- In that run, log replicas kept closing connections of the lease holder with `message type 36 is not valid on this connection`. By reading, `LeaderTunnels::forward_message` rejects the reply to the replica's own ping. Its effect is unknown.
- By reading, an open snapshot also ends after 8,192 flushes, which is about 68 hours at one in 30 s. The manual does not state that limit.
- Not run: TLS, a sustained 60,000 commits/s, reservations through a relay, and the replay of a refill from a distant log.
