# Watches, and the news of a lease's end, waited for a node's backlog of commits

- **Found by:** A model, while it checked the [takeover on a saturated cluster](saturated-leader-delays-takeover.md) on real processes (model-labelled).
- **Symptom:** Polling `list_leases` showed an end 2 s after the fault on every node. `watch_leases` on the same nodes reported it after 2 to 13 s, or not within 20 s, and engines began their takeovers up to 39 s late.
- **Cause:** After a notification, a watch reads its rows to compare them. That read counted as the first of a transaction, which a node delays while commits are backlogged, up to its timeout of 30 s.
  The benchmark's engine also waited for such a read before its claims. Both may explain the takeover of 31 s.
- **Fix:** The read of a watch needs no admission, like that of a snapshot. The benchmark reads from a snapshot.
- **Test:** `NewsOfLeaseEndOvertakesDelayedTransactions`. Without the safeguard `watch_bypasses_admission`, the news takes almost 10 s.
- **Cost:** Those reads no longer yield under overload. The client's windows of watches still bound them.
