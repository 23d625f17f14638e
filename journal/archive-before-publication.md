# Archiving imported rows before their publication

## The problem

The log lacks the rows of an import, a prefix restore or a refill. Release 0.4.0 published them, and the archive's writer then read them from the cluster.
If the cluster was lost in between, the archive held later commits that depended on rows it lacked. Four known issues had this one cause, and each fix had added a case to `promote --force`:
it dropped the writes to an import's range, which kept half of a trade, stopped before a write to a restored prefix, and stopped before a forced refill.

## The options

| Option | Result |
| --- | --- |
| Keep the range reserved after the publication, until the copy ends | Not built. It excludes half of a trade, but the range is still lost with the cluster, although clients have read it. |
| The importer writes to the archive | Not built. It would need the target's credentials, and would be a second writer of the manifest. |
| Refuse imports beside a stopped writer | Not built. An incident needs prefix restores most when other things are down too. |
| The writer copies the sealed files, and the leader delays `PUBLISH` | Chosen. |

## The rule

From cluster version 5 on, the leader refuses `PUBLISH` until the last report of every running writer says that its manifest lists the job's rows. The refusal is also the request for the copy:
the leader keeps the shard totals of that `PUBLISH` in memory, and names the job in its replies to the writers. A new leader learns both from the importer's next attempt, so the log needs no new step.

The writer reads the sealed files from the table servers, and lists its copies as `staged_files`, which have no version. The manifest that adds the publication to the archive's log also gives them its version,
if they cover the range and have the job's row count and checksum. No manifest therefore has the publication without the rows, also if another writer has taken over in between.

Reports are keyed by archive and writer, so both copies of an archive are awaited. The cost is that an import waits up to 10 s for the report of a killed writer, also if its successor runs.

An exact refill does not wait, because a failing archive must not prolong an outage. It recreates rows that the archive holds, so a reader now ignores its `clear_range` until the copy exists.
Before, such a version lacked the range.
My first rule ignored every exact refill. A model acting as tester (model-labelled) showed half of a trade with an archive that had copied the range while it was lost. Such a refill now counts as an uncopied import.
It is the one case in which the loss of the cluster beside a running writer costs later commits, and only until the command has succeeded.

## The cost

The copy has moved, so the command takes about as long as before, but its range stays reserved during the copy. These are the seconds of `import` beside a writer with a local directory,
alternately on one shared and overloaded machine, with values whose sizes follow a Pareto distribution.

| Input | 0.4.0 | Now |
| --- | --- | --- |
| 100 rows | 0.99, 1.01, 1.00 | 1.29, 0.98, 0.98 |
| 200,000 rows, 112 MiB | 3.97, 3.71, 3.51 | 4.02, 3.73, 4.08 |

The writer copies one job at a time, so a large import delays a later one. Neither S3 nor a large cluster was measured.

## Beside a stopped writer

The command succeeds, and its result says that the rows are not archived. A recovery from that archive has one rule: it ends before the first batch that writes to an uncopied range.
It gives up later commits that the archive's log has, which 0.4.0 kept in part. No store can have them whole, since their effect depends on rows that exist nowhere.
Repeating the import then yields a past state of the original cluster.

## Load jobs

A job now stores its kind, and the backup and version that it loads. Before, the kind was parsed from its name, and the version from a fingerprint with three meanings. `get_job_kind` and `get_source_version` decode old jobs.
That let an incomplete restore change its version: the leader completes a restore only if the last published job has the restore's version. The request names the version that it replaces, so that
concurrent parts, which each choose the newest, still join one job. `is_default_version` stays, because a repetition must continue its version while the archive grows.

## The simulator

The review proposed to convert 54 blocking waits to coroutines. The simulator's loops already run on fibers, so `runtime/blocking.h` instead gives this code time, randomness, threads and waits through one interface,
and the production writer, follower, restores and promotion run unchanged. A killed process has its clients closed and its target removed, since unwinding its fibers would leave coroutines with dangling references.

`simulator --recovery` compares every archived version and the recovered cluster with a model of the first cluster's log. A seed takes 0.4 s of CPU for 11 simulated seconds.

| Omitted rule | First failing seed |
| --- | --- |
| The leader's wait | 1 |
| The end before the first write to an uncopied range | 9 |
| Replay only after a file's version | 1 |

The last run of 1,504 seeds passed. It found one old bug in its first 200 seeds: [a probe file that blocked the writer's start](bugs/writer-start-blocked-by-its-probe.md).
It does not run forced refills, restores in parts, or damaged files of the archive.
