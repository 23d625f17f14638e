# Short leases prevented the refill of a log member

A model found it in a simulator seed with 208 elections in 60 s (model-labelled).

- **Symptom.** A member behind the trimmed log never caught up, so the log tolerated no further failure.
- **Cause.** While any known address was silent, a refill waited 1 s for a replica that might still hold the trimmed records. Each new leader
  started that delay again.
- **Fix.** A refill accepts the gap at once if no connected replica has the records. It already accepts only a base that a leader has trimmed.
- **Test.** `MemberBehindTrimmedLogCatchesUpDespiteSilentSeed`. On the source revision of the original seed, 2856, that seed makes no progress
  without this fix and passes with it.
- **Cost.** The member may restart at the base although a replica that returns within 1 s has the earlier records.
