# The history check searched all recent removals for each read

- **Found by:** `tillerkv chaos --rate 60000 --tables 5 --duration 120`. It was still checking its 3.7 million commits after 6 minutes.
- **Cause:** The check for a missed conflict with a removed row, new in this release, compared each read with every row removed since its snapshot.
  That is quadratic in the commit rate.
- **Fix:** The removals are indexed by key.
- **Test:** `ChecksOldReadsWithoutVisitingUnrelatedRemovals`: 11.7 s before, 0.06 s after.
- **Cost:** A scan visits every key that was ever removed from its range, such as one player's former mail.
- **That fix was wrong:** its cost was quadratic on a queue, and made the check slower at high rates. See [the replacement](../history-check-speed.md).
