# Review of changed and new tests (model-labelled)

A model that wrote none of them read every change to `tests` and `bench` from d600c529 through 5ec18b8e. Another review covers the strictness of the bindings' tests.

## Not as strict

| Test | What it no longer checks | As strict would be |
| --- | --- | --- |
| `test_snapshot_outlasts_retention` | With 180 s instead of 60 s, it passes if a snapshot that was closed at once stays pinned for 60 s | 60 s, unless the snapshot was measurably open for 50 ms. Not run |
| `OverwritesAllRowsAndFreesClearedRange` | A clear that meets uncompacted overwrites | A second test without the purge, which clears all rows. Not run |
| `modelled_store.h` | A counter of 8 bytes under faults, whose flush now stores the sum | Both counters. All 82 tests of `row_faults_test` passed once with them |

All three were then changed so, and so were the first two tests under "By reading". The second test is `FreesAllRowsBesideOverwrittenValues`. With the helper that other such tests use, it failed in 24 of 24 runs:
that permits 256 KB of files, and two manifests of 342 KB remain. It instead requires 1.5 times the free space of the test beside it.

## Other changed tests

| Test | Verdict |
| --- | --- |
| `test_conflict_range_of_begin` | A justified inversion: it asserted the bug. Only `run` has a control with a write outside the range |
| The removed `test_forced_promotion_keeps_rows_that_an_uncopied_prefix_restore_replaces` | A change of behavior. Its successors compare all rows, load the replaced ones, and keep the old assertion for an archive that cannot read them |
| `test_file_without_snapshot_version_advances_only_past_possible_versions` | Follows the product's new bound of 2^50. A new test covers what the old bound guarded |
| `wait_for_refusal`, the throttling test, the connections in `test_health.py`, two waits for log lines | The same conditions, which may now appear at a later poll. Justified |
| The three drain tests, `test_import_spreads_over_zones_and_resumes_after_failures` | The same assertions. The set-up now forces or prolongs the state that they assumed |
| `ZoneTest.OldVersionSurvivesZoneLoss*` | Stricter about the returned replica. It no longer meets a move to the zone's other server |
| The scrub test, `test_identity.py`, the listings, the decoded shard bounds, the damaged log files, `FullDiskFlushesOnlyDeletionsIntoTheReserve` | As strict |
| The forced refill, `RestoresAndJobsWithoutRowsAreNotRecorded`, the damaged base or delta, `LogBoundTest` | As strict, with their new sibling tests |
| `RepeatedImportTest`, `test_consumed_import_is_not_repeated_as_a_refill`, the removed marks of expected failures | Stricter |

## New tests

No run failed, and no expected failure passed.

- 24 new or changed cases of imports, refills and promotions ran once with random pauses of up to 2 s between their lines, and once with three workers on two cores.
- Five that depend most on timing ran 20 more times each, and `test_forced_promotion_keeps_no_half_of_trade_with_uncopied_import` ran 9 times.
- The new unit, simulation, binding and compatibility tests were only read. No sanitizer build ran.

By reading:

- Two tests of a standby without a cursor match `loaded`, which a retry's message could contain too. `all rows of version` is exact.
- `test_copy_at_refill_of_system_rows_recognizes_earlier_import` accepts any failure of the import.
- `test_same_unmarked_file_keeps_versions_of_restored_cluster_distinct` fails if two random skips are within 2^20 of each other: about once in 2 million runs.
- `test_standby_of_previous_release_reloads_its_system_rows` may pass or fail by chance. It is not strict, and CI does not run it.
