# Third test of the operator's tools

This test is model-labelled. It ran the unchanged programs of d84e89ae and of 0.3.0 as separate processes on one overloaded machine. This page does not say which finds are fixed since.

## Finds

All came from reading the code or from earlier leads. The random loads found nothing.

| Severity | Find | Repeats | Control |
| --- | --- | --- | --- |
| Loss | If the writer of an idle cluster repairs a row file between two parts of a full restore, both parts succeed, and 424 of 1,001 rows are missing. The same version then has other partitions, which each part selects by index. | 3 of 3 | 0 of 2 |
| Loss | A repeated `restore --lost-shards` succeeds at once while a working writer is still copying the refill. After the loss of the cluster, the newest version lacks that range. | 2 of 2 | 0 of 1 |
| Loss | A standby that loses its system rows while a missing row file awaits its repair reloads an older version. That deletes imported rows of which it held the only copy. | 2 of 2 | 0 of 1 |
| Loss | After an interrupted `promote --force`, a follower and a `promote` of 0.3.0 succeed without the skipped range, and do not name it. | 2 of 2 | 0 of 1 |
| Loss | With a leader of 0.3.0, `import` succeeds before a working writer of this release has copied its rows, and prints no warning. | 2 of 2 | 0 of 1 |
| Wrong answer | `promote --force` omits the standby's own lost shards from `lost_ranges`. | 2 of 2 | 0 of 1 |
| Wrong answer | A repeated import succeeds although a later import of a wider prefix has replaced its rows. | 2 of 2 | 0 of 1 |
| Hang | After such a repair of a row file, a follower's resumed first load keeps the staged files of the earlier partitions, and had not ended after 45 s. | 4 of 4 | 0 of 1 |
| Other | If the writer finishes its copy after SIGTERM, the import exits with 3 although its rows are archived. | 2 of 2 | None |

The counts of the first find and of the hang omit runs in which a commit or a split advanced the original's version.

## What held

| Test | Result |
| --- | --- |
| 69543485: 13 faults during an import's copy. The writer was stopped, killed, restarted late, taken over or unmounted, also with elections and restarts of all servers. MinIO was paused or killed, a log file deleted, or a purge run | No import succeeded without archived rows. Its repetition succeeds while the writer stays stopped, which is a known issue. |
| 2 runs of imports in parts by both releases, with kills, aborts, drains, replaced disks and 39 restarts on 0.3.0, then `upgrade`, `scrub` and `purge` | 221 reported publications and the rows of 18,287 commits matched. |
| 3 runs of refills, a promotion and a full restore under kills, pauses and partitions. Two began on 0.3.0, and restarted servers on either release | The reads, outcomes and final rows of 62,557 commits matched. |
| 600 scans with `--time` and 100 outputs of `history`, across gaps, missing files, elections and jumps of the version | 48 scans were refused, and all other answers matched the feed's commit times. |
| 14 purges under load, 4 of them beside drains, replaced disks and restarts | No file held a purged value. |
| One run each of earlier testers' loads: an archive and a standby under faults, an S3 mock with faults, sessions across a refill, and restores in parts | No violation. |
| An import, a prefix restore and a promotion with TLS roles; exports of binary keys by five forms of `scan` | Missing roles were refused, and all rows matched. |

## Leads of earlier tests

- Confirmed, as above: programs of 0.3.0 ignore skipped ranges; a standby without its cursor reloads an old version; a repeated import succeeds after another one, though now only for another prefix.
- Refuted: a last part without `--follow` is refused if the archive has a newer version. With a missing log file that is not marked yet, a prefix restore finds the crossing commit, and a refill is exact.
- Not run, because they are known and open: the part of an abandoned attempt, repeated imports on a restored cluster, a forced restore after its gap has closed, and a purge beside a backup of 0.3.0.
- Not run: a paused backup loses its protection from a purge. By reading, it then fails with an error.

## Leads left

- By reading: before `tillerkv upgrade`, an election directly after a publication lets the import succeed unarchived.
- By reading: two writers of copies of one archive report the same ID, so an import waits for only one of them.
- By reading: if a job name is used twice with one unchanged part, repeating that part exits with 2 and says that its rows were replaced.
- By reading: while a damage gap is open, `restore --lost-shards` counts a later import as missing even if the archive has copied it.
- Not tried: `trust`, full disks, a real loss of unsynced writes, and more than 60 MB of rows.
