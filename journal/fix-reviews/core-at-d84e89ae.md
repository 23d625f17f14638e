# Test of the core at d84e89ae

A model acting as tester wrote this page (model-labelled). It read 0253852d, f9ce13f2, 7d2faf75 and 965a4173, none of which it wrote, and ran unchanged programs as separate processes.
The machine was overloaded (load 50 to 420), so no run checked latency or the 10 s of an election. None found a lost commit or a wrong answer. The health checks ignored the "open snapshot" problem of `status`.

## What ran

| Run | Size | Result |
| --- | --- | --- |
| The tester's own load and serial checker: contended transactions, snapshots, sessions and raced sequences | 9 runs; 201,146 commits; 322 faults | No violation. It detected 10 of 10 planted ones |
| Among those: 40 nodes; about 100 MB/s, above the relay's threshold; clock rates of 0.4 to 4; two faults at once on ext4 with power losses | 1 run each | No violation |
| Among those: one member's disk swapped with its copies during repeated power losses | 18 series | No violation. Five needed `trust`, because an older copy counts as a replaced disk |
| Among those: `bench --rate 60000` | 3,600,327 commits | Verified, but the machine reached only 20,815 commits/s, and 2,072 calls failed |
| An earlier tester's recorded history, with its default faults of up to 15 s | 119,873 commits; 38 faults | No violation |
| The same with lost shards and a standby cluster | 46,232 commits; 19 faults | The checker's one report is a correct error: a version from before a refill is unreadable |
| Log faults | 21 episodes; 23,238 commits | No violation |
| Each replica against a model: the longest keys, damage on all three at once, lost or old manifests, and `scrub` on a full disk | 4 runs; 194 range repairs; 135,334 reads | No wrong answer. Three runs lost open snapshots; see the leads |
| A refill that the real 0.3.0 left missing, with random later writes, through an upgrade. With kills at the recovery, an empty shard, a replaced log, a drain, or a further import or restore | 7 runs | All rows were right |
| The same on 943b3573, with 200 MB of later writes and kills during their replay | 2 runs | All rows were right |
| `drain --force` of a whole shard at the bound of the log, and `restore --lost-shards` | 1 run | Commits resumed, and all rows returned |
| Owner leases under nodes whose clocks run 3 or 8 times as fast | 16 killed leaders | No lease ended |

## Find

**A drain that waits for a snapshot deletes it if the client is cut off for 6 s**, in 3 of 3 runs, one of them with 15 s. The read then fails with `transaction_too_old`.
A table server reports a pin only for 3 s after its renewal, although it keeps it for 60 s, and the leader takes the missing report for a close. So 965a4173 is incomplete.
The snapshot survived without the partition, and also a pause of all nodes, a restart of the source, and one of all table servers. This page does not say whether that is fixed since.

## Leads of earlier pages

- An `add` and its base in different damaged blocks: confirmed as an error. If each replica has one of the two damaged, reads of that row and scans over it time out until it is overwritten. One intact replica suffices.
- The runs above cover the copied disks, the replaced log, the forced drain, the fast clocks, the relay and the full disk. No false fork was left after the swaps of disks.
- Repeated empty results in `DamageRepairer` can cause only an erasure, which keeps the old files and needs a source (by reading).

## Leads left

- Ten open snapshots ended in the model runs, seven after successive faults of single replicas. The runs did not wait for `status`, and the causes were not traced.
- `scrub` exits with 4 for "ranges without a replica to compare" while several replicas repair at once. The final scrub of each run succeeded.
- One rebuild took over 60 s under large overwrites and short snapshots, presumably the known issue.
- Not run: two replicas that share wrong rows of 0.3.0, the expiry of a first pin, a rollback during the replay of a refill, TLS, and a sustained 60,000 commits/s.
