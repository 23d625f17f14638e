# Changes to existing tests, from 0.3.0 to 779e0612

This review is model-labelled. Its model wrote none of these changes. It read every hunk of `git diff 6a666fef 779e0612 -- tests` that removes a line or
adds one to an existing test or fixture, except those of `power_loss.pml`, of which it read only the list of tests.
No existing test got a longer timeout, a smaller workload, fewer seeds or another seed.

## Waits, set-ups and repetitions

| Change | Verdict |
| --- | --- |
| The servers are in `maintenance` while a test selects a shard and kills its replicas | Kept. Without it the test could kill other replicas than those of its shard. Maintenance ends before `drain --force`, so the loss and the refill run with moves enabled. `kill_user_shard` still kills without it. |
| `trim_log` waits for every member | Kept. It makes the test's precondition true, and shortens no check. |
| `wait_for_version` waits until all keys are restorable | Kept, with its 60 s. Since a version can now be restorable in part, the earlier probe of one key no longer proved that. |
| `test_status_and_metrics_explain_throttling` owns its client ID, and waits for a healthy cluster and for each log's verification | Kept. All three are set-up; the faults, the commits' 1 s and the assertions are unchanged. |
| `test_lease_and_session_outlive_the_leader_and_their_node` may run a second time | Kept. The TTL is back at 1 s, and only a measured pause of the test's process above 0.5 s permits the repetition. A real fault in such a run is missed once. |
| The importer of the abort test runs at 2 instead of 12 MiB/s | Kept. It is the restored case, beside the paused one at 12 MiB/s, and it has to be unfinished at the abort. |
| `test_damaged_level0_footer.py` starts the server once, not three times | As strict. The further starts ran only after an exit, which failed the test too. |
| `test_initialization.py` polls for 4 s, after the first connections | Stricter than one sample after 4 s. |
| Relay tests add the spread of random syncs to their bounds | Stricter: each still runs with fixed syncs and the earlier bound. |
| `repeat_writes` has a `timeout` parameter | Neutral: existing callers keep 5 s. |
| `MutationOverlayTest` has 1,500 seeds; `SingleFaultTest` has two more errors | Stricter. |
| `RandomFaultRun` never overwrites records of a rewritten segment | Neutral: the existing test rewrites none, and draws the same numbers. |
| The trace hash covers only the size of a node's status | Slightly weaker, and needed: its maps have a random order. Every other frame is hashed whole. |
| Nine scenarios call `trust`, and those of a power loss start all other servers but one | Weaker promises, which the tests follow. `CopiesWaitForDeadServersThatHaveSinceTakenOverLog` and `EmptyMemberProvesNothingAboutAddedServers` show equal inputs on which an election loses a commit. Each call first requires the new reason, and each test still requires the committed value. |
| The simulator's operator erased any log that reported a fork, and answered any request for `trust` | **Eased without need**, since a false report passed. d0cc0174 restricts both to servers with such an injected fault. |
| The three tests of a joint topology moved to cluster version 3 | **Eased without need**: no test held the joint quorum at the default version. d0cc0174 runs them at both versions. |
| The simulator's clusters start at cluster version 4 | Right for the default. In consequence no random seed ran at version 3, at which a cluster stays until `tillerkv upgrade`. |
| A read before a refill expects `transaction_too_old`, where its expected failure asked for `range_lost` | Accepted. Both are definite errors instead of the timeout, and the manual names the first. |
| The log is trimmed only after the refill; damage in a summarized segment keeps the later records; a node with an unrecorded seed waits | Intended changes. Each test asserts both the new state and its end. |
| The Python tests of a waiting timer, an `AttributeError` and an AnyIO thread left their files | They moved, and the two expected failures now pass. The variants with a proxy, which were the easier case, were dropped. |

## The changes that the audit of 0.3.0 questioned

| Change | State |
| --- | --- |
| A read before the write in `start_old_copies` | Restored: the read is gone. |
| Expected failures that asserted the bad result | Restored for the unnoticed fork, the three closed stores and the scan between damaged blocks. The wait for two dead servers is a passing test, beside the proof above. |
| Three broken row stores instead of two | `BoundsLogWhileTwoStoresFail` bounds the log. Two disconnected replicas have an expected failure. |
| Relay limits | Random syncs are restored. The 20 ms for a paused or partitioned member **remain weaker** than the earlier 1.5 ms; that limit follows a design change, and cannot be restored by a test. |
| No check of healthy leases after a fast clock | Narrowed to the leases of that interval. |
| Zone faults waited for the full history | Restored: the wait is gone. |
| A TTL of 3 s at the leader's death | Restored to 1 s. |
| The paused importer, the polled problems, 3 s for `status` | The first two are restored. The 3 s remain in the tests' helper, and `test_status_timeout.py` covers the default. |
| A restore could end one batch early | `test_full_restore_ends_exactly_at_last_version_of_batch` excludes that. |
| A non-strict expected failure for AnyIO | Gone: the case must pass. Every remaining `xfail` is strict. |

## Checks that could not fail

| Check | State |
| --- | --- |
| Safeguards with random seeds | The simulator replays the failing seed with all safeguards, and requires a pass. `--actors` and `--wrong-suspicions` also run as tests of their own. |
| Safeguards with a scenario | The scenario's normal run is the control. A filter that matches nothing prints no violation, and fails. Each name in an `is_safeguard_enabled` call has a test. |
| The comparison of replicas | It fails if a key was in no comparison: `ReplicaCheckTest.FailsIfNothingWasCompared`. |
| `chaos` | It fails if a promise has no evidence, and its test requires owner leases. |
| Skips | The three places that skip fail with `CI=true`. **One way remained:** pytest skipped a test whose parameter list was empty, such as a glob of stored archives. That is now an error. |
| Tests that `journal/bugs` names | `test_journal.py` checks them. **It missed** names under a `## Test` heading and Go's names, and accepted names outside `tests`. It now covers those, and all exist. It still accepts a part of a name, and a page without a test. |
