# Test of the operator's tools

This test is model-labelled. It ran the unchanged programs of 779e0612, and those of the four earlier releases, as separate processes on one busy machine.

## Finds

| Severity | Find | Repeats | Control |
| --- | --- | --- | --- |
| Loss | After a standby's unfinished first load, or an aborted restore of an older version, `restore TARGET` succeeds with that old version instead of the newest. The message of `promote` recommends that command. 0.3.0 has it. | 4 of 4 | 0 of 1 |
| Loss | If a writer of 0.3.0 runs during the gap of a missing file, the present writer never repairs the archive, and still prints `ready` and exits with 0. | 3 of 3 | 0 of 1 |
| Wrong answer | A reload does not advance the standby's version. After a jump of the original's versions, a promotion directly after the reload assigns lower ones, so appended rows are out of order. | 4 of 5 | 0 of 8 |
| Wrong answer | Repeating an import to refill a partly lost prefix exits with 0, and the range stays lost. | 2 of 2 | 0 of 1 |
| Hang | A purge never ends if a log member is down, is replaced, and returns during it. `replace-log` sometimes does the same. 0.3.0 has it. | 2 of 2 | 0 of 1 |
| Hang | An interrupted first load never ends once its version has expired or needs a missing file. | 4 of 4 | 0 of 1 |
| Other | A follower exits if the writer marks a missing log file of its backlog. | 3 of 3 | 0 of 1 |
| Other | One of two followers exits while they replay imports or refill lost ranges. | 3 of 4 | 0 of 1 |

The random loads met the purge's hang and the second follower's exit. All other finds came from reading the code.

## What held

A script ran random commands and faults on a loaded cluster, its archive and a standby cluster, and compared each observation with a model of the rows at each version.
Of its 26 runs, 15 mixed the servers of 0.3.0 and 0.4.0 and ended with `upgrade`, 4 used MinIO, 5 deleted archive files, and 5 had a retention of 25 s.
The 11 unmixed runs continued on the promoted cluster. No row or outcome differed. The checker did fail when one commit was removed from its record.

| Steps and comparisons | Count |
| --- | --- |
| Commits | 342,006 |
| Imports of 1 to 3 parts, half of them beside a kill or a restart | 189 |
| Prefix restores, and compared counts of their crossing commits | 133 and 37 |
| Trims of the log while the writer was away, and attempts to delete an archive file | 42 and 20 |
| Losses of three servers of the original, and the ranges refilled | 25 and 51 |
| Losses of three servers of the standby | 35 |
| Restarts of one server, and of all without their markers | 304 and 79 |
| Drains, and replaced disks | 27 and 25 |
| Compared archive scans, standby snapshots, outputs of `history`, and outcomes | 4,978, 1,430, 115 and 26,640 |
| Promotions, and full restores in three parts, one of which was killed and repeated | 37 each |

| Other test | Result |
| --- | --- |
| 6 runs of sessions, leases, `delete_client` and own sequences, with 18 losses of the shard of outcomes, on the original, the standby and the promoted cluster, and then a restore | 67,509 calls, 30,079 payments and 27,044 sessions matched. |
| 22 kills of all servers around `upgrade`, followed by a start of 0.3.0 on some or all disks | No commit was lost, and old servers exited only with 2. |
| A writer, follower, feed and imports of 0.3.0 through a rolling upgrade, with one import's parts before, during and after it | All continued, and the promoted rows matched. |
| A backup of each of the four releases: verified, scanned, and restored in parts and by prefix | Rows, outcomes and generations matched. Only the run of 0.3.0 also lost and refilled a range. |
| 80 s of four concurrent operators with imports, restores and aborts of nested prefixes, beside kills | Each of 817 publications was reported, and had the expected rows. |
| 8 purges beside changes of servers and the log | One hung, as above. The others left no value in a file, but two of them had none to remove. |
| 25 variants of an import file | None was misread. Six that are not JSON Lines, or have a fractional `snapshot_version`, were refused with their line. |
| A writer that starts before its cluster's restore or promotion, with a standby of its own | The rows matched. |

## Leads of earlier tests

- Confirmed: a writer of 0.3.0 closes the gap of a missing file without a copy.
- Not reproduced: 2,526 absences of the target, of up to 10 ms, got no intact file marked. The window still exists by inspection.
- Refuted: the archive of a dead cluster refuses a new cluster with the same cluster ID. The loss of a standby's own shards, or of outcomes and sessions, gave no wrong row.
- Refuted by reading: a `snapshot_version` of 2^62 leaves backups restorable. A batch of long keys fits in one request of the follower, as one run also showed.
- The other leads of the first testers that suggest a loss or a wrong answer have changelog entries, and were not run again.

## Leads left

- Seen once: importing file F again under its job name exits with 0 while the prefix holds the rows of a later import.
- Seen once: a part that was staged by an abandoned attempt is published with the new parts, although its own repetition with other input is refused.
- Seen once: if the last part of a load lacks `--follow`, the cluster opens for commits at the load's old version.
- By inspection: a restored or promoted cluster does not remember published imports, so a repeated import can apply again there.
- By inspection: a standby that loses its cursor while an old archive file is missing, and no writer runs, reloads the version before that file.
- By inspection: a forced full restore that ends between its publication and its last step cannot be repeated once the archive's gap has closed.
- A prefix restore or refill on a missing log file that is not marked yet was not tried.
- Not tried: `--time`, partitions, faults of S3, TLS, a real loss of unsynced writes, and data sets above 30 MB of rows.
