# `promote` stopped at the version of a resumed reload

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A follower restarted during its reload after a gap. The waiting `promote` succeeded at the reload's old version, without 50 later archived
commits.

**Cause.** `promote` took any two changes of a report counter for proof of a fresh read of the archive. The reload's cursor reset that counter and the archive's
end to 0. Two followers could likewise supply two old reports.

**Fix.** Each report names a version of the standby cluster that was committed before the follower began to read the manifest. `promote` first commits a
version, and accepts only a report that names that one or a later one. This needs no clock and no count.

**Tests.** `test_promotion_does_not_take_end_of_resumed_reload_for_end_of_archive`.

**Cost.** The cursor has two new fields, which servers of 0.3.0 store unchanged. Without `--force`, `promote` and the follower must both be of 0.4.0.
