# Several checks passed without having checked anything

Found by a model acting as tester (model-labelled), by reading the tests.

| Check | Why it could not fail | Fix | Test |
| --- | --- | --- | --- |
| The safeguard tests | Any violation counted as a detection. Eight ran in modes that never ran with all safeguards, so a real bug there made them pass. | The simulator repeats the violating seed with all safeguards, and requires that it passes. Both modes also run alone. | Every seeded safeguard test; `simulation_actor_seeds`, `simulation_wrong_suspicion_seeds` |
| The simulator's replica check | It skipped imported ranges, and all versions after a record that the monitor had missed. | It also compares the replicas with each other, and fails if some key was part of no comparison. | `ReplicaCheckTest.*` |
| `chaos` and `chaos check` | They printed PASSED for a promise that was `not_checked`. | That fails, except for P5 with `--skip-availability`. | `test_merged_recordings_pass_and_a_partial_history_fails`, `test_recorder_observes_only_the_selected_tables` |
| Owner leases in `chaos` | Its load opened none, and its history discarded their facts. | Four groups of engines run at a time. | Each run in `test_chaos.py` requires `owner_leases` above 0. |
| The full-disk tests | They were skipped without a private mount namespace. | With `CI=true` they fail instead. | `SmallDiskTest.*`, `test_disk_errors.py` |

`chaos record` still opens no lease. It runs on a user's cluster, whose engines would adopt the actors of its ended leases.
On real processes nothing checks that a renewed lease stays live, because the machine may pause the client.

**Cost.** Each seeded safeguard test runs its violating seed twice, and `chaos` also renews leases. Servers and clients are unchanged.
