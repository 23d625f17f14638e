# A block that was unreadable during one start truncated the log for good

A model acting as tester found the truncation by read errors (model-labelled). This case remained after
[the first fix](intermittent-reads-truncate-log.md): a block fails every read of one start, and recovers later. On a log quorum,
acknowledged commits were lost. It was reproduced in the simulator.

## Cause

Recovery wrote the shortened segment list to the manifest at once, before any peer was known to hold the discarded records.
Likewise, unreadable manifest copies counted as absent, which discarded every segment.

## Fix

The truncation is [provisional](../../src/table/log/storage/segmented_log.h) until the replica is verified. An earlier restart reads the
original segments again, and checks them against the restart marker's write count, which the state preserves. It undoes a
[partial refill](partial-refill-blocks-election.md). Without a readable manifest copy, the start fails.

## Tests

`LogStorageTest.SectorThatIsUnreadableThroughoutOneStartLosesNoRecord` and the three tests after it; the first three of `LogReadErrorTest`.

## Cost

- The manifest gains an optional tail generation, and the state two fields. The format versions are unchanged.
- The refill needs space beside the retained segments. On a full disk, the member stays unverified until space is freed.
- The block is read again only at a restart.
- `trust` makes the truncation durable.
- A server with bad sectors in both manifest copies does not start until its log directory is replaced.
