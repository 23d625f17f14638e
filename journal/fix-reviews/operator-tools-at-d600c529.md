# Fourth test of the operator's tools

This test is model-labelled. It ran the unchanged programs of d600c529 and of 0.3.0 as separate processes on one overloaded machine.

## Finds

Each repeated in at least 2 of 2 runs, and passed without its trigger. All but the last came from reading the code or from earlier leads.
The retests ran once each, on development builds with the named fixes, which can have had other hashes before their rebase.

| Severity | Find | Retest |
| --- | --- | --- |
| Loss | After `trust` on older disks, while a node of 0.3.0 leads, this release's writer joins two histories, and a prefix restore duplicates an item without `--force`. Only this release had written the archive. | Passes with 09c282c9 |
| Loss | While the writer repairs an older missing log file, `restore --lost-shards` calls an archived import missing. With `--force`, 1,001 of 2,000 rows remain. | Passes with 2fd245f5 |
| Loss | An exact refill counts as a missing version in the next one from the same backup. A second loss of the system rows cannot be refilled, even with `--force`. | Passes on a later build |
| Loss | At the gap of a missing file, `promote --force` stops before a prefix restore that the archive has copied, and gives up all later commits. | Passes with 402a22d6 |
| Wrong answer | An import exits with 0 when its writer records the range as lost instead of copying it. | Passes with the fix that became acf1ca4c |
| Wrong answer | After a forced refill without its rows, a repeated import exits with 0, and the prefix holds 1,501 of 2,000 rows. After a prefix restore, in one run, it held 0 of 600. | Passes with 5326c06f |
| Other | At cluster version 4, an import does not wait for a writer of 0.3.0, or for the second of two writers of copies of one archive. | Not retested |
| Hang | A standby whose leader runs 0.3.0 does not reload its lost system rows until that leader restarts. Nothing is lost. | Not retested |

## What held

| Test | Result |
| --- | --- |
| 12 runs of random commands against a model. In 7, each start of a server, writer, follower or command chose either release. They had 69 imports, 68 attempted prefix restores, 18 losses of shards and 11 of a standby's, 24 deleted archive files, 6 confirmed log gaps, 16 unmounts and 29 restarts of all servers. Runs without 0.3.0 had 15 clock steps | 44,477 commits. 1,247 scans by version, 1,056 by time, 659 reads of the standby, 11 promotions and 11 full restores matched; 502 scans were refused. One run ended early with the documented refusal to refill system rows across a gap. |
| 3 runs with 76 attempts to damage a block on a server of this release, 18 erased disks, 15 power losses and 50 restarts on either release. Two rolled servers back during their repair | 1,239 scans of single replicas matched, also at open snapshots. |
| 124 commands `replace-log` and `resize-log` with kills and restarts on either release, 72 of them with a simulated power loss, beside a writer | No acknowledged row was lost, the writer never exited, and the archive matched. |
| 9 purges after rollbacks, imports and damage | After the 4 that succeeded, no file held the value. 5 exceeded their timeout of 25 s. |
| Two writers beside 3,000 commits/s and 30 pauses or restarts of nodes, mostly of 0.3.0 | Neither took its archive for an abandoned history. |
| With a target cluster of either release: a promotion at an import's version and across an uncopied import, and a writer that starts before a restore or first load | All rows matched. |
| Refills from a one-time backup after two prefix restores, a jump of the version, or an upgrade while the range is lost | Exact. |
| TLS roles of each release's commands on the other's servers; an input of 36 MB that 0.3.0 had imported, plain or in gzip members | The roles sufficed, and each repetition was recognized. |
| On the build with the archive's fixes: 2 runs of the first test, and 79 more commands of the third | No violation in 13,027 commits. |

Three runs were repeated: one after an error of the model, one after a wait that an open snapshot blocked, and one that found the hang above. The power losses removed the markers, and lost no unsynced write.

## Leads of earlier tests

- Confirmed, as above: a refill during a damage gap, and writers of copies of one archive.
- Refuted: the repetition of an unchanged part under a reused job name succeeds. A promotion at exactly an import's version is exact. A refill after a damage gap has closed is exact.
- Not run: an election directly after a publication before the upgrade, which is a known issue; the timeout for stalled moves; a standby without system rows whose original is lost during a gap.

## Leads left

- By reading: after the fix, a writer still drops its history point while a node of 0.3.0 leads, and a stale topology could make it exit as if its history were abandoned. No run showed the latter.
- By reading: with a leader of 0.3.0, the writer does not notice a cluster clock that steps back, so `--time` can select a later state.
- By reading: before the upgrade, only the newest job of a name shows a repeated import.
- By reading: if a waiting follower has reserved an empty standby and a node of 0.3.0 then leads, the follower exits.
- By reading: an unarchived import of user keys blocks the refill of a lost range that also has the system rows, although their log is complete.
- The 14 purges of the first test all failed to finish in 20 s, also without 0.3.0. Closed snapshots and restarts, which each delay a purge by up to 60 s, probably explain that and the 5 timeouts above. It was not proven.
- Not tried: S3, full disks, partitions, and more than 80 MB of rows.
