# A delayed `drain` undid its cancellation

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** A copy of the request waited in a frozen node, and retired the server after `drain --cancel` had succeeded.
- **Cause:** Admin requests had no order. Delayed copies of `drain --cancel` and `replace-log` had the same fault.
- **Fix:** The topology counts the admin requests for each server. A request names the next number, and any other is refused. The
  command reads the number before each attempt.
  A second tester showed that a retry after a lost reply could then undo the cancellation, so the command now fails if a later request
  has followed an attempt without a reply (`test_retry_of_drain_does_not_undo_its_cancellation`).
- **Test:** `test_delayed_copy_of_drain_is_refused_after_its_cancellation` replays the recorded request. The tester's script now
  freezes the query for the number instead of the request, so its pass proves nothing.
- **Cost:** One more round trip and one topology record for each command; two new optional fields.
