# Late confirmations kept renewing a manual lease

- **Found by:** A model reading the code (model-labelled).
- **Symptom:** While no confirmation reached the client, a lease with `renew="manual"` lasted although its application had stopped calling `renew`.
- **Cause:** The client repeated the last call's renewal until it was confirmed, and the leader counted each copy.
- **Fix:** The client repeats it for at most one TTL. A working application has called again by then.
- **Test:** `ManualLeaseEndsWhileItsConfirmationsAreLate`.
- **Cost:** None.
