# Test of the core at 779e0612: leader, log, elections and row stores

A model acting as tester wrote this page (model-labelled). All runs used unchanged server processes on one overloaded machine (load 50 to 130), so they say little about latency. None found a lost commit or a wrong answer.
The harnesses' health check was changed to ignore the "open snapshot" problem of `status`.

## What ran

| Run | Size | Result |
| --- | --- | --- |
| Recorded history, all fault kinds | 151,391 versions; 173,814 reads | No violation |
| The same with repairs, erasures, file errors, power loss and imports | 204,120 versions; 209,790 reads | No violation |
| The same with version jumps up to 2^44 and leader faults | 103,416 reads | No violation |
| The same during a rolling upgrade from 0.3.0, with kills, up to cluster version 4 | 100,487 versions; 112,715 reads | No violation |
| Planted violations in a record of 11,418 reads | 14 kinds | All detected |
| Each replica against a model: damage, repeated damage, file errors, crashes in copies | 3 runs; 2,708 commits, 236 imports, 133 range repairs, 73,911 reads | No wrong answer; one import hung (find 2); 5 open snapshots lost after repairs on all replicas (known) |
| Log faults with 3 and with 5 members | 52 episodes; 59,382 commits | No violation |
| Log faults with server replacements | 1 run | Ended without a leader, after power loss of all servers and one member on an empty disk. That needs `trust` (documented) |
| Power loss during migration from 32570ad, 7d41fee and 05028c2, one server | 30, 33 and 37 points | No failure |
| Elections at 50 Mbit/s around 9 MB commits, one member down | 12 trials | At most 2.5 s of outage and 2 failed epochs |
| Damage to a staged file, without a restart | 17 offsets | The replica healed each time |
| The earlier scripts for copied cluster IDs | 2 | Passed |

## Finds

| | Find | Repeated | In 0.3.0 |
| --- | --- | --- | --- |
| 1 | A move target with a hung row disk blocks every import for `--dead-server-timeout`. A regression of 4142ee8b | 4 of 4; in a fifth run, a single import slipped through | No |
| 2 | A staged file with a damaged first block on one restarted replica makes an import wait without limit. COUNT omits the file, and FIND reports it present | 3 of 3 | Yes |
| 3 | A replica with a hung row disk is never reported as slow, so the import fails and its prefix stays reserved | 2 of 2 | Yes |
| 4 | A forward step of the leader's clock ends a maintenance | 2 of 2 | By reading |

Each control passes.

## Leads refuted, by reading only

- Repair together with the row cache, empty ranges, history and ingestion; an inverted damage range for local rows; `find_tail_offset`.
- The checks in `load_saved_records` and `cross_gap` (fixed), and probes served from the row cache (now bulk reads).
- A relay that deletes a sealed file after one failed read: nothing is published without copies.
- The rows directory of another server name: the owner file guards it.
- A stale summary of a rewritten log segment; version jumps in the conflict index and write filter; `follow_tail`; 125e4905; b1bb2f84.
- `scrub` exits with 0 despite log damage: documented.

## Leads left

- `DamageRepairer` counts consecutive empty `FileDamage` results (3580f480) as repetitions, so about five in a row would erase the whole store.
- Damage in an unflushed imported file, met during log replay, erased a whole store (seen once; no loss).
- An import waited 55 s on 0.3.0 during a drain to a server with a hung disk, presumably for the move of its own shard (seen once).
- A false "history may have forked" for a former member with an uncommitted suffix, or an old copy taken after a power loss; a witness kept after a fork is resolved.
- A learner that stays over 256 records behind never joins; a copy needs a source within 500 ms of its target; each failed append keeps a descriptor.
- `scrub` when two replicas share rows that 0.3.0 revived.
- Not run: rollback under load, relay rates of 32 MB/s or more, 40 nodes, 60,000 commits/s.
