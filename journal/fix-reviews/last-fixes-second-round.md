# Review of the last fixes of the second round

A model acting as tester wrote this page (model-labelled). It read 0a90c392, db478c33, 295ae750 and 7e5182e7, none of which it wrote, and ran the unchanged programs of 295ae750 as separate processes, on three cores of a busy machine.
It found one regression, in the Python client. It also wrote the patch for that, so no independent tester has tried to break the patch.

## What ran

| Run | Size | Result |
| --- | --- | --- |
| Recorded history with all 27 default kinds of fault, each for at most 2 s, and with imports, restores and log changes | 39 faults; 76,908 commits; 83,415 checks of reads | No violation. The checker had exited with 0 when the harness failed to delete a mounted directory |
| Three other recordings | No check | In one, the harness started a server twice. The tester stopped the others early |
| The end of `asyncio.run` at five timings and with a control, for 26 kinds of work in `run`, a block or an explicit commit | 780 cases each with asyncio, with uvloop 0.17, and with the Python files before 0a90c392 | The find below. The six forms that were wrong before are fixed. No correct function that had returned lost its commit |
| A paused, killed or one-way partitioned leader, at round trips of 0.11 and 0.31 s to the log | 6 faults | One election each. The longest gaps between commits were 0.8 and 2.4 s |
| A paused leader on fast links, also just after slow links had recovered | 3 faults | Gaps of 0.06 to 0.2 s |
| A leader whose pauses grow to 250 ms, and one whose own link is slow | 2 faults | Each was replaced; gaps of at most 0.3 s |
| Open snapshots with `--version-retention 1`, while one or two followers are paused, killed or cut off from the table servers | 9 faults; 66 snapshots, not all on a failed node | All were readable 4 s later |

The start of the slow links cost two and three elections of living leaders, with gaps of 0.8 and 2.1 s.

## Find

**The end of `asyncio.run` committed half of a transfer if the forgotten task was inside its own `run` or block.** The exit status was 0, and nothing was logged.

- **Repeated:** In 4 of 4 programs, and at 37 of 40 timings, also under uvloop. Without the shutdown, the transfer is refused.
- **A regression of 0a90c392:** Its parent has 0 of 40. 0.3.0 has it only if the function is reading (14 of 20).
- **Cause:** Deferring the task's cancellation releases its references. That cancellation later ends the task before its write.
- **Patch:** Keep the callers' variables when the deferred cancellation is raised. On a copy of the package, 0 of 40 timings failed, also under uvloop. 270 cases of correct programs lost no commit, and 180 of other mistakes stored no half transfer. Keeping only the exception did not work.

## Changed tests

| Test | Was it wrong? | Is the replacement as strict? |
| --- | --- | --- |
| `simulation_zone_seeds` | Yes. Servers enforce a retention of 1 s, as in 0.3.0, so 600 ms tested a cluster that cannot exist. A replay of seed 4 at 15a4a3c5 shows a read that expired after 672 ms | For every permitted setting: seeds and checks are unchanged, and 1 s is the minimum. It does allow a client's failover 400 ms more. The tester did not rerun the simulator with it |
| `test_status_and_drain_skip_surviving_node_of_erased_cluster` | Yes. The leader logs the line while it is still planning the topology | Yes. All ten checks remain, and each poll asserts the cluster ID and the survivor. Run once: passed |
| `fuzz_client_record` | Yes. `add_outcome` deliberately stores nothing in a tombstone | Yes, and it has two more checks. The new last one follows from `is_assignable` and `open_session`. Only read |
| `test_cancellation_between_two_attempts_of_a_run_uses_no_attempt` | Yes, by reading. A second attempt that precedes the cancellation raises with current reads, which rightly counts | Yes, but both are weak. With its fix (cf5df8d8) undone in either of two ways, the old and the new form each passed 6 of 6 runs |

## Leads

- The last test above no longer shows its fix. Presumably a later rule, that a claim whose handler has not started uses no attempt, covers the case. That was not traced.
- A snapshot's first pin has no acknowledgement. With a retention of 1 s, a failover of the client that takes longer, as across several failed nodes, may still let it expire. No run showed that.
- Other modes of the simulator still draw retentions from 100 ms, which no server permits.
- Not run: round trips of 1 s (a known issue), the slow links without db478c33, faults longer than 2 s in the recorded history, lost shards, a standby cluster, mixed releases, and the two other fixes of 0a90c392.
