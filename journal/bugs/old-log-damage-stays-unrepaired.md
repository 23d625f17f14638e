# Damage in an old log segment was neither reported nor repaired

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** One bit changed in an old segment. `scrub` and `status` found nothing. After the loss of another member, a restart discarded the log
  from the damage on, and no leader was elected.
- **Cause:** Nothing read old segments. A failed read only removed the segment's summary, so that the next start would find the damage and truncate
  the log.
- **Fix:** Each member verifies its segments a minute after its start, once a day, and for `tillerkv scrub`. It reports a damaged one in `status`,
  copies the unreadable records from the other members, and replaces the file with one manifest write. It trims a record that all others have trimmed.
  The summary stays, so a restart before the repair keeps the log.
- **Test:** `LogRepairTest`, `RewriteOfSegmentSurvivesPowerLossOrErrorAtEveryStep`, `RewrittenSegmentStaysRetired`.
- **Cost:** A periodic pass reads 10 MiB/s. A repair holds one segment in memory, and delays that member's appends while it writes it. A restart reads
  a rewritten segment whole. Damage in the newest 128 MiB that a restart finds first still makes the member catch up before it votes.
