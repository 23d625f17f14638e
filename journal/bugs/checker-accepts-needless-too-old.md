# The history check accepted every `transaction_too_old` of a commit

- **Found by:** A model reading the code (model-labelled).
- **Symptom:** A leader that discarded its conflict history early would have passed. P5 already rejects this error from the reads of a snapshot.
- **Cause:** The error is correct after some takeovers, and the history did not relate versions to leaders.
- **Fix:** The history stores the last version of each observed log record. A rejection violates P2 if a commit A within its snapshot and a commit B
  that was sent after it belong to one epoch, and A was first sent less than 5 s before the rejection arrived.
- **Tests:** `ConflictHistoryTest` and `ConflictHistoryCheckTest.DetectsLeaderThatPrunesEarly`.
- **Cost:** Two optional fields in the history file. `chaos check` needs `--min-conflict-history` for nodes that keep less than 5 s.

## Why a correct cluster passes

The rejection of a write is sent once its log record is committed. That record follows A and precedes B, so their leader decided it. It has four reasons for the error:

| Reason | Why it does not apply |
| --- | --- |
| The snapshot precedes the start of its replay | The replay started before its epoch, and so before A |
| A read overlaps a rolled-back write after the snapshot | It assigns only versions above its rolled-back writes, A's included |
| `--conflict-retention` | The floor passes the snapshot one retention period after a batch that is not older than A's |
| `--conflict-memory-mib` | An assumption: 5 s of writes fit, by default in 1 GiB |

## Measured

| Run | Result |
| --- | --- |
| Real processes with a retention of 0.1 s, 4 epochs | 212 violations; none with `--min-conflict-history 0.1` |
| Seven runs on real processes with the default retention, 1 to 250 epochs | No violation |
| 1,500 simulator seeds, with the rule temporarily enabled at 1/11 of the retention where the memory limit is the default | 71 such rejections, and no violation |

## Not checked

Rejections across an election, where the error can be correct; the takeover scenarios cover those. Also a transaction's failed reads, read-only transactions, cached sessions,
resent commits and the attempts that `run` repeats. The random simulation omits the rule, because it varies clock rates and the memory limit.
