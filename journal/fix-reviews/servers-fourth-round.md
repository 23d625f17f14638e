# Review of the fixes to the servers and to imports after d600c529

A model acting as tester wrote this page (model-labelled). It wrote none of the code, and ran unchanged programs as separate processes.
The load average was 100 to 180, so no run checked latency. No run lost an acknowledged commit or returned a wrong row.

## Finds

- **A regression of 5326c06f: two clusters that import each other's rows got `permission_denied` at transfer 682.** Neither was ever restored: one file with a big-endian ID in its keys had raised their versions.
  That is one run, in which each transfer skipped about 6.6e12 versions. With a decimal ID, and on d600c529, 1,000 transfers succeeded. So they did with the fix, d5913681. After about 340, the clusters then issue the same versions, which is a known issue.
- **The manual omitted that an open snapshot ends after 8,192 flushes.** The limit is deliberate and has a unit test. It was not run on real processes. 0f09c234 documents it.

## Verdicts

| Commit | Method | Result |
| --- | --- | --- |
| 5326c06f, skipped versions | Real processes: 102 imports of three concurrent parts with version advances, beside 34,385 commits, a feed, snapshots, an archive writer and a follower. A server was killed during a random 60% of them. One of the two runs began on 0.3.0 and was upgraded halfway. Also a cluster that 0.2.0 had restored, before and after `upgrade` | The regression above. Otherwise all rows, feeds, archives and promotions matched, and open snapshots survived |
| 5326c06f, repeated imports | The script of its find, and random commands of both releases against a model: 6,387 commits, 8 imports, 8 prefix restores and 3 lost shards | Passed |
| 5326c06f, aborted jobs and deferred records | Read, and their tests run | No find |
| d5913681 | The script of the regression | Passed |
| 1ed5a38f, flushed sums | Counters of 0 to 12 bytes against a model, at open snapshots: 1,616 scans and 89 restarts or erased row stores. One of the two runs restarted servers on either release | No difference, also in the scrubs. A script that damages the base on one replica and the sum on two passed on d600c529 too, for an unknown reason, so only the unit test shows the benefit |
| 70c93add, damaged imports | The script of its find, in both forms; 27 rounds of damaged import files | Passed |
| 0a3ba8d4, empty imports | The script of its find; three model runs with imports, 36 erased disks and 103 range repairs, one through a rolling upgrade: 100,337 reads of single replicas | No wrong answer. `status` reported a snapshot on one replica three times: once in a run with damage, and twice in that with the upgrade. They were not traced |
| 13d14da9, held moves | 7 drains beside an open snapshot that was older than an import or a refill, or that a purge had ended | All finished. The cases that it fixes were not run |
| acf1ca4c, 9a77ce15 | Read only | No find |

A fourth model run timed out on that report of `status`, because an option left snapshots open that its checker never closes. It passed without that option, and is counted once.

## Compatibility with 0.3.0

By reading, `skipped_version_bounds`, `has_copy_sources` and the rows `\xff/i/x` are written only from cluster version 4 on. The two new fields of the import reply matter only from that version on.
A flushed sum is an ordinary row, and servers of 0.3.0 opened such stores in the runs above. Release 0.3.0 does not limit the length of a job list that it receives.

## Tests

The changed tests of these commits are as strict as before, by reading. The bound of `test_file_without_snapshot_version_advances_only_past_possible_versions` rose to 2^50 with the documented one.
14 new or changed Python cases of 5326c06f had their expected results in three runs on two cores. `test_same_unmarked_file_keeps_versions_of_restored_cluster_distinct` fails by chance about once in a million runs.
No new test was run on d600c529.

## The lead `message type 36 is not valid`

By reading, it is harmless, and not the cause of the unfinished takeover. A log replica sends its ping on every connection of the lease holder's process (`LeaseState::send_probe`), which includes a tunnel that this node
opened while it looked for a leader. `LeaderTunnels::forward_message` rejects the reply, and closes only that tunnel. The lease depends on another connection, and a tunnel to a replica that has granted this node the lease leads to itself or to an earlier holder.

## Not run

Sanitizers, full disks beside the counter reads, the cost of those reads, and a leader's crash forced between the record of a skip and its batch.
