# A former log member was exported as a member

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** The condition of `TillerkvLogUnverified` held forever after `replace-log` and a reboot.
- **Cause:** The metric came from the replica's own log, which lacks the record that removed it.
- **Fix:** The metric uses the announced topology if that is newer.
- **Test:** `test_former_log_member_is_not_exported_as_member`.
- **Cost:** None.
