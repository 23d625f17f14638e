# Deterministic simulation

## Problem

The promises depend on orders of events that real processes produce too rarely to test, and cannot replay. The design
keeps I/O and clocks behind interfaces, so the production code can run from a seed. The open question was how to
simulate *blocking* calls in one thread: the log storage and the row store block their own threads.

## Blocking calls

| Option | Result |
| --- | --- |
| Execute the call at once and delay the loop's later output | Not built. Atomics and mutexes shared between loops would show an effect before its time, and a crash could not interrupt a call sequence. |
| Run the scheduler recursively inside the call | Not built. Nested calls must return in reverse order, so one 60 s stall would hold every earlier caller. |
| One fiber per loop (Boost.Context) | Chosen. The context switch is about 1% of the profile. A crash unwinds the blocked stack with an exception. |

With fibers, a mutex that is held across a blocking call would deadlock the single thread, so the linker wraps
`pthread_mutex_lock` and a contended lock blocks only its loop.

## Cost

The target was 30 ms of CPU per seed. It was missed: a seed takes 45 to 60 ms on a machine whose 32 cores were
oversubscribed about twice, for about 2.1 simulated seconds, 23,000 events and 100 commits. The profile is flat: `memmove`
10%, the allocator 17% (before linking jemalloc), the event heap 3%. Shorter runs would meet the target and test less.

## How strong the faults are

The first fault mix passed 16,000 seeds in a row after bug 1 below. That said little, so the safeguard switches served as
the measure: how many seeds does it take to notice a missing rule? The second mix adds seeds with frequent election
faults only, bursts of faults, a quorum that moves to another node, appends that lag while heartbeats pass, and a disk
that rolls back a few milliseconds.

| Disabled safeguard | First mix (73432ac) | Second mix (17693ff) |
| --- | --- | --- |
| `verify_all_replicas` | Within 77 seeds | Within 44 |
| `sync` | Not in 171 | Within 34 |
| `read_only_confirmation` | Not in 139 | Within 95 |
| `verify_marker` | Not in 121 | Within 280 |
| `verify_epoch_start` | Not in 129 | Within 430 |
| `verify_confirmation` | Not in 170 | Within 491 |
| `figure_8` | Not in 102 | Not in 783 |
| `voter_recheck` | Not in 115 | Not in 814 |
| `verify_whole_log` | Not in 166 | Not in 956 |

The searches were limited by time, and those of the first mix were shorter, so only the first three rows show a gain.
The other ten safeguards were each detected within 40 seeds. These nine have scripted schedules, so that CI does not
depend on luck. Bug 2 appeared only with the second mix.

`verify_whole_log` is needed for another reason than the design gives. The design fears an acknowledgement from before
the restart, but the leader discards a replica's progress when its connection closes, so it never counts one later. The
schedule that does fail has a new leader whose `epoch_start` is not committed: its commit index says nothing yet about
earlier epochs, so "the committed prefix" would verify an old disk with nearly no records.

## Bugs found

Seeds replay only on the commit that is named.

| | Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | 107, 156, 322, 488, 750 and others, about 1% (just before ee3cb72) | After a log member was replaced, a shard replica never caught up, or a new leader's replay timed out again and again. | A removed replica never receives its removal. It kept reporting itself as a member with records beyond its commit index, so followers preferred it to the real members, which had trimmed those records. | 73432ac: membership comes from the newest committed topology. |
| 2 | 8356 (just before 9223bd8) | Two different records committed at one index. | The membership had moved from tables {0, 1, 2} to {2, 3, 4}. Tables 0 and 1 had old disks and, being no members, never caught up. Table 2 then got an old disk too. The three were all of the first membership, so the rule for a power loss of all replicas elected a leader from their logs. | 91cf883: that rule does not apply to logs that end before a commit that the candidate knows of. |

The fix of bug 2 is not complete, and none can be. A newly started node that reaches only those three servers sees
exactly what it would have seen after a power loss at the time of their disks. The limit is therefore: no majority of
*any earlier* membership may run on old or empty disks. Stopping a replaced server for good avoids it.

## Errors of the harness

- Cluster creation waited for each replica to accept `InitializeRequest`. A leader can write the first record to the last
  replica before the request arrives, which is correct.
- The final read used the workload's random timeout, which could be shorter than a scan of 200 kB in 100-byte replies.
- A scripted rebuild cut the power of a second log member while one was destroyed. The cluster then rightly waited for an
  operator. The test now kills the process instead.
- The scripted fencing test passed without `read_only_confirmation`: the old leader learned of its successor from another
  node and forwarded the request. It now hears only from the unfenced replica.
