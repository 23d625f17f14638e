# A scrub ended before a repair that was in progress

`test_scrub_repairs_flipped_bit_in_unread_row` failed once on a busy machine, and passed its next 20 runs. `scrub` had reported success, while `status` still showed the
store's corruption and no copied byte.

By inspection, a compaction had found the damage first. The pass then skipped that range as missing, and waited for a repair only after a failure of its own. It now also waits
before its report while the store has damage or a distrusted range. No test forces this order of events.
