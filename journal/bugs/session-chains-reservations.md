# The concurrent calls of one session chained their reservations

- **Found by:** A model, with the [sweep](../hot-keys.md#sweep-of-mixed-loads); the find is model-labelled.
- **Symptom:** One session ran four functions of 0.8 s on a key. Another client's fast calls took up to 6.3 s, and now take 0.8 s.
- **Cause:** The session of an owner is never held, so its other calls got overlapping reservations, and skipped the cooldown.
- **Fix:** They bypass the reservation like a commit past its hold deadline, and so get none.
- **Test:** `ConcurrentCallsOfSessionChainNoReservations`.
- **Cost:** That session made 58 commits in a minute instead of 61.
