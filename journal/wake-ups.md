# The leader's threads and the cost of wake-ups

## Problem

After the row store stopped being the bottleneck, the leader's single thread was 97% busy at about 160,000 commits/s with 40 nodes.
The first guess was the conflict index. A profile showed 36% of the thread in system calls, most of it in the interrupt that wakes
the receiver of a send, and about half of its time went to that node's own clients when there were six nodes.

## Steps

200,000 actors, closed loop, 6 to 9 s. "Idle" is three alternating runs on a VM that ran nothing else. "Loaded" is one run with
real-time priority and tmpfs on a busy machine, and is only an indication.

| Change | Commit | Before | After | Machine |
| --- | --- | --- | --- | --- |
| The lease and the leader get their own thread; 6 nodes | 34de318 | 161,700; 200,800; 184,200 | 209,600; 201,200; 209,200 | Idle |
| The same, 40 nodes | | 156,700; 165,900; 165,900 | 151,300; 160,500; 161,300 | Idle |
| Three I/O threads, client rows in their hash slots, prefetching; 6 nodes | f981f56 | 234,000 | 257,100 | Loaded |
| The same, 40 nodes | | not run | 308,600 | Loaded |
| Client rows in their slots alone: pipeline benchmark, 4,096 and 2,000,000 IDs | | 498,000; 298,000 | 692,000; 490,000 | Loaded |
| `MALLOC_CONF=thp:always`; 6 nodes | not kept | 171,600 | 174,300 | Loaded |
| Busy polling for 1 ms: median at 2,000/s | off by default | 1.41 ms | 1.30 ms, 7x the CPU | Idle, one run |

- The own thread gained nothing with 40 nodes, where the local clients are a fortieth of the load. There the cost was one send to
  each node for each batch, which the I/O threads took over. Their gain was not separated from that of prefetching.
- The price is latency at low rates: the median at 2,000/s went from 1.20 to 1.26 ms to 1.37 to 1.39 ms with the own thread, and the
  CPU per commit at 60,000/s from 255 to about 285 µs with both, because batches became smaller.
- Busy polling was expected to halve the median and gained 8%. The client still sleeps, and with 8 nodes most threads are idle for
  longer than the polling period.
- The floor counts three round trips. An action has five, since the client is a separate process, and two hand-offs between
  threads in each direction. Reaching 1.5x the floor needs fewer hops, not faster ones.
- Measuring on the busy machine misled twice. With a high CPU weight but no real-time priority, every hop waited for a time slice
  and throughput halved. With real-time priority and several such users, stalls of 100 ms appeared that the idle machine never had.

## One-way partitions

A leader that could send but not receive renewed its lease for 300 ms before it gave up, and its release was then stuck behind
unacknowledged TCP data: the median stall was 591 ms (21 faults). Each append now says how long the leader has heard nothing, and
the replica subtracts that from the renewal (72ad173): 395 ms (10 faults).

The next steps are in [leader-thread.md](leader-thread.md) and [read-path.md](read-path.md).
