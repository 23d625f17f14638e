# Review of the last fixes of imports, restores and promotions

This review is model-labelled. Its model wrote none of the fixes: 8d4755fb, 9e91e382, b5a4819a, c67b6f77, 1fd41eb7, f08b3b7d, 1cbe99ee and 25c025aa, which it tested before their rebase,
and then b4da880e and 9212f302. All runs used real processes. The control was d84e89ae.

## Finds

Each repeated in 2 of 2 runs, and passed without its trigger. Their scripts pass on 9212f302.

| Find | On d84e89ae |
| --- | --- |
| The same file of UUID keys advanced a cluster and its restored copy to the same version. The copy reused 20 of 20 versions, and a feed with the original's cursor yielded 9 of 30 commits without an error. | Absent |
| Such keys raised the version to 0.997 times 2^52. After one restore, the read-write role could not load that cluster's export or backup into another. | Absent |
| After a forced promotion or restore had lost an import, and a client had written one row there, the repeated import exited with 0 and held 0 of 600 rows. | Absent |
| A prefix restore that was resumed with replaced row files failed at each repetition. | Present |

## What held

Each ran once before the last two commits, and the first three again on 9212f302.

- The rolling upgrade from 0.3.0 with a rollback. An import by either release at each of five stages was recognized after 40 later ones.
- The import, writer, follower, promotion and restore of 0.3.0 with a new cluster and archive, and the new programs with clusters of 0.3.0.
- `check_previous_release.py`.
- 141 imports beside kills of nodes. The original, a promoted and a restored cluster refused every repetition.
- Restores and first loads in four parts beside imports, and a full restore that was resumed with replaced row files.
- Forced promotions after uncopied refills under load: exact ones of user and of system rows were crossed, and a forced one was not. `--abort` ended a job of each name.
- On 9212f302 only: seven unsorted imports in three parts beside kills of table servers. None was aborted for surplus rows.

Of the [earlier tester's](operator-tools-at-d84e89ae.md) scripts, five pass. The standby without a cursor now refuses both the reload and the promotion, which its script counts as a failed set-up.
The script for a resumed first load did not get past its set-up. Two bugs remain: the missing wait with a leader of 0.3.0, which is a known issue, and a false exit code 3 after SIGTERM to a copying writer, which has no test.

## Changed tests

| Change | Verdict |
| --- | --- |
| The proxy of the interrupted restore discards a closed connection's request. | As strict. |
| The test of a writer's start commits after the archive's first version. | As strict, and it now needs the archive's log. |
| `RecognizesPartAfterManyLaterImports` moved to the system rows. | It covers only their encoding. The unchanged test with 40 later imports covers the lookup. |
| Three tests lost their markers. | Otherwise unchanged, and each fails on d84e89ae. |

Sixteen new or changed tests of processes had their expected results in four runs, and in two on one core. Eleven of them fail on d84e89ae. No race was found. The unit tests and scenarios were only read.

## Leads, from reading

- A repeated full restore can reserve all keys for its replacement while the first command still lives and then completes the restore. If the repetition is killed, writes fail until `--abort`.
- An import of a restored cluster's export advances to exactly its `snapshot_version`, so a cluster and its restored copy can still reuse versions that way.
- A standby that has lost its system rows can be neither reloaded nor promoted once its original is lost during any gap.
- `restore --lost-shards` on a standby without a lost range now fails, since it confirms a version.
- The timeout for stalled moves was not tried on real processes.
