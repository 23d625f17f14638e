# The parts of the log writer

`LogWriter` had 565 lines and 40 fields for four jobs, and held the commit index twice. It is now an I/O driver over five classes. Each
depends only on those above it:

| Class | Job |
| --- | --- |
| `EpochLog` | The records and the commit point |
| `LogMembership` | The topology, disk bindings and verification |
| `LeaseRenewer` | Heartbeat rounds and confirmations |
| `ReplicationPacer` | The rate limits of commits and learners |
| `LogReplicator` | Sending, relaying and fetching records |

`ReplicaProgress` stays one struct. One per class would need four resets that must happen together when a link changes.

`simulator --count 400 --hashes` compared the two versions. The first attempt differed in 3 seeds, although every check passed: the pacer
tested for saturation before the new record was counted instead of after. With that corrected, all 400 hashes are equal.
