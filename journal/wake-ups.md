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

## The attempt at 60 µs for each commit

The goal was 60 µs of server CPU at 60,000 commits/s, with no worse median. **It was missed: a commit takes 160 to 185 µs** on an idle 32-core AMD VM with 8 nodes.
There, system calls are 73% of the `node` threads, 64% of `shard-read` and 76% of `log`, and a commit causes 1.3 to 2 wake-ups.

One binary had a switch for each trial. The trials alternated within one cluster of 200,000 actors, for 2.5 s each, in three runs, without verification. None was kept.

| Trial | Server µs per commit | Median, ms |
| --- | --- | --- |
| Unchanged | 171; 166; 183 | 2.97; 3.30; 2.40 |
| The commit index waits for the batch that the commit releases. The rows below include this | 169; 175; 183 | 3.33; 3.10; 2.23 |
| 2 appends in flight instead of at least 4 | 169; 159; 170 | 2.75; 3.39; 2.51 |
| 1 append in flight | 160; 152; 151 | 3.41; 3.79; 2.93 |
| A node iterates at most once in 400 µs | 137; 136; 143 | 3.78; 3.85; 3.35 |
| At most once in 1 ms, with 2 appends in flight | 114; 113; 111 | 5.51; 5.58; 5.53 |

Every saving was paid for in latency, and none raised the peak. Two designs were rejected from the profile, without being built:

- **One message for a batch of commits.** The frames of one iteration already share a write and a read, and the node already forwards a commit's body unparsed. It would remove no
  system call. At peak, handling and sending commits is under 5% of a node's thread, and reads over a quarter.
- **Unix sockets between a client and its node.** A send and a receive without a wake-up took 1.8 instead of 5.0 µs for 1 kB, and the same 13.9 µs for 49 kB. That is an estimated 3 µs per commit, for a second transport.

What remains is to remove hops. A node inside the client's process would remove four of the node's eight transfers for each action.
