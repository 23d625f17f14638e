# Tests of size on separate machines

## Questions that one machine left open

1. With owner leases and a TTL of 500 ms, does a healthy engine lose its lease on a real network, and how long does a takeover take? On one
   machine, 40 engines and all servers compete for 32 cores exactly during the takeover, so its figures say little.
2. Which resource limits 40 engines in three zones above 60,000 commits/s? Loopback has no link limit.
3. Is the speed of an import proportional to the number of table servers? On one machine they share one disk.
