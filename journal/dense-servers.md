# Dense servers

## Problem

Indexes took 10.4 MB for each GB of 4 KiB rows, which is 8 GB for 750 GB, against a block cache of a quarter of `--row-cache-mib`. A store above twice the row cache
was not preloaded, so a restart raised the file reads of a commit from 0.4 to 5.9.

## Changes

- Index entries are delta-encoded, with a restart point every 16 instead of every one.
- Indexes and filters have priority in 7/8 of the block cache instead of half, and that cache grows by 1/256 of the tables, up to 3 GiB.
- The store lists its cached ranges in a file, and loads their current rows after a restart, with 16 reads in flight. Saving the rows themselves would load faster, but would
  write the whole cache each time, and would be wrong after the next flush.

Blob files were not built. They would shrink the indexes further, but need their own garbage collection, ingestion and block repair.

## Results

`row_store_benchmark --benchmark_filter=read_dense` is a server with 750 GB and a cache of 8 GiB at 1/400 of both. These are counts from one run each. The first two changes were not measured separately.

| File reads | Before | After |
| --- | --- | --- |
| For a cold row | 2.65 | 1.00 |
| For a hot row, among the first 10,000 after a restart | 2.51 | 0.03 |

The restart with its preload of 72,000 ranges took 2.4 s instead of 0.3 s, from the page cache of an overloaded machine. Reads are served meanwhile.

## Limits

The benchmark has one sorted run of 30 files. Filters take 1.25 bytes for each row, so 750 GB of rows of 150 bytes would have 6 GB of them, and a cold row
would take one more read for each sorted run whose filter is not cached.
