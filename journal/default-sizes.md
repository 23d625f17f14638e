# Default sizes of the caches and the log

The commits below record their reasons, but no measurements of the fractions.

## Memory

The default cache sizes were constants, which exceeded a small container and left most of a large server unused. Since ce61d3a0 they are fractions of the machine's memory,
or of the control group's limit if that is less. [Sizing](../docs/sizing.md#cpu-and-memory) lists them. A process cannot see how many others share that memory,
so `tillerkv cluster` divides it among its servers itself.

## Log retention

| Default | Reason for the next change |
| --- | --- |
| A tenth of the disk's capacity, up to 32 GiB | The limit kept a restart, which read the whole log, below a minute. Segment summaries removed that reason. |
| 04a9040a: a tenth of the capacity, or a quarter of a disk without rows, up to four times the memory | The capacity includes the space that other programs use. |
| **9961aae1: the same fractions of the free space plus the server's own files** | |

The limit by memory remains because the log's index takes about 100 bytes for each record, which counts as at least 4 KiB of log.
