# Batches, pacing and proxies between the nodes and the leader

## Problem

With 200 engines at 60,000 commits/s on separate machines, the leader handled 65,000 packets/s, and the median commit took 32 ms. The peak was 103,000 commits/s, against 207,000 with 40 engines.
No thread was saturated. Each node sent at least one batch in each round trip, so the leader's packet rate grew with the node count, and each request and reply was a frame of its own.

## Question for separate machines

Which of pacing and proxies gives the lower latency and the fewer packets at the leader, with 200 nodes and with 40? Loopback cannot tell, because a packet costs almost nothing there.
