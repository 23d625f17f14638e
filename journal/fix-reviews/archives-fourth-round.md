# Review of the fixes to archives, restores and promotions after d600c529

This review is model-labelled. It ran unchanged builds of 554e2f3e through b8d691de, of d600c529 and of 0.3.0 as separate processes on one overloaded machine.

## Finds

All four were regressions: each script passed on d600c529, and without its trigger. Each passes with its fix.

| Severity | Find | Cause | Fix |
| --- | --- | --- | --- |
| Loss | `promote --force` kept half of a trade after an uncopied prefix restore. The manual's repetition of the restore then duplicated one item and destroyed another. | 402a22d6 | 106d10e0 |
| Loss | `promote --force` deleted the last copy of a prefix whose row file was missing from the archive: 0 of 900 rows remained. | 402a22d6 | b8d691de |
| Loss | A promotion whose timeout expired during the load of a copied prefix restore left that prefix empty. | 402a22d6 | 601bf56a |
| Other | Under a leader of 0.3.0, a node of another cluster in `--addresses` failed 7 of 50 prefix restores with `unavailable`. | 09c282c9 | 106d10e0 |

## Verdicts

| Commit | Review | Verdict |
| --- | --- | --- |
| 402a22d6, crossing of prefix restores | Attacked | Three finds. |
| 402a22d6, reload without a cursor | Attacked | Held. |
| 402a22d6, `--lost-shards` on a standby | Read, and its test run | Held. |
| 09c282c9 | Attacked | One find. It held with the read-write role, a paused and a dead table server, and 20 changes to a leader of 0.3.0, most with a simulated power loss. `--lost-shards` accepts its own history and refuses an abandoned one. |
| 2fd245f5, 653e42f3 | Attacked | Held. |
| 554e2f3e | Read, and its test run. The refills below ran its code, but checked no record of an import. | Held. |
| acf1ca4c | Its script and test, and 23 of the refills below | Held. |
| 2e903de6 | Only read | No product code. |
| 106d10e0, 601bf56a | Attacked | Held, also in 3 crossings over three copied restores and an uncopied one, among 16 clients and with two followers. One had a standby of 0.3.0. |
| b8d691de | Attacked briefly: the scripts of the three losses, one such crossing, and 10 of the promotions below | Held. That crossing now stops before the uncopied restore, as intended, since its replaced rows are missing. |

## What held

| Test | Result |
| --- | --- |
| 118 losses of shards after random imports, prefix restores, deleted archive files and interrupted repairs | 102 refills were exact and matched a model. 14 needed `--force`, and matched outside the parts with missing versions. 2 were refused. d600c529 succeeded in no case that the new build refused. |
| 194 promotions after random uncopied imports and restores, deleted files, interrupted promotions and losses of the standby's system rows | 180 equalled the original at the printed version, apart from `lost_ranges`. 13 were refused after the loss of both the system rows and a file, which is a known issue. One run ended with an error of the harness. |
| 2 runs of the previous tester's random commands, one with both releases | No violation in 9,123 commits. |
| The scripts of the five original finds that these commits fix | All pass. |

## Tests

- The five new tests of 402a22d6, 653e42f3 and 554e2f3e that expect success fail on d600c529. The new unit tests were only read, and the tests of later commits did not run on it.
- With the forced-refill tests, they passed 8 of 8 runs, 3 on one core. The tests of 106d10e0 and 601bf56a passed 14 of 14 (6 on one core), that of acf1ca4c 6 of 6 (3), and that of b8d691de 3 of 3 (1). Reading found no race.
- The changed `test_forced_promotion_stops_before_uncopied_forced_refill` is as strict as before.
- The replacement of `test_forced_promotion_keeps_rows_that_an_uncopied_prefix_restore_replaces` is **not** as strict: the promotion again empties that prefix, by design.
  It now requires that the replaced rows can be restored, and `test_forced_promotion_keeps_last_copy_of_uncopied_prefix` covers the other case.

## Leads left

- If the first commit after an uncopied restore writes its prefix, the promotion empties the prefix and gains no commit. The repeated restore refills it.
- The crossing of an uncopied import keeps halves of trades, as before. It is now a known issue (5ec18b8e).
- By reading: b8d691de reads the whole prefix before it sends the pending commits. If that outlasts `--timeout`, the promotion gives up those too.
- By reading: a promotion can still end during the load of a copied import, and lists it as lost.
- By reading: a refill during a gap now needs the newest row files, so an unmarked missing one fails it until a writer has marked it.
- Not tried: S3, full disks, partitions, sanitizers.
