# One budget for the space of the rows

## Problem

Commits were refused only after a flush had failed, when acknowledged rows already lacked space. Flushes, compactions and deletions then competed for the reserve through
release thresholds, an exclusive mode of the compactor and a delay of 10 s. Four known issues came from that, among them a [compaction that stopped for good](bugs/compaction-stops-on-overwritten-disk.md).

## Decision

`DiskBudget` treats the free space and the reserve as one amount, and [divides it](../src/table/rows/disk_budget.h). What remains is a credit, which bounds the apply lag in `CommitThrottle`.
The reserve no longer decides anything; it only keeps other programs from taking the space.

| Option | Result |
| --- | --- |
| A fixed reserve of three buffers and a step, with credit only for allocated bytes | Not built. Each empty server would allocate over 1.6 GiB. It would also cover a disk that another program fills at once, which remains a known issue |
| Flushes use all space unconditionally | Not built. The only full replica of a shard keeps receiving commits, and would lose the space for its compactions |
| A flush leaves the space of a step, unless it shrinks the rows | Chosen |

## Wrong guesses

- The first version let a compaction take everything but the unflushed bytes. The history keeps a step's inputs, so two steps took 22 MB of a 96 MB disk after the credit had
  promised that space, and an admitted flush of 6.8 MB did not fit. Steps now leave twice the margin, and their unwritten output counts against the credit.
- Blocked flushes first gave all space to compactions. With a history that frees nothing, and a later deletion could not be flushed. They now do so only without a history.

## Results

| Test | Before | After |
| --- | --- | --- |
| `ResumesOverwritesWithoutDelay`, whole test | 11.2 s | 1.3 s |
| `FlushesResumeWhenHistoryHasExpired`, short of CPU time | 3 of 40 failed or hung | 0 of 16 on two cores |

The cost is an earlier `out_of_space`: by the margin of 256 MiB, and in a store above 64 GiB by up to 1/32 of its size.
