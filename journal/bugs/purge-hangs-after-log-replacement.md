# A purge never ended if a log member was replaced while it ran

**Found by** a model acting as tester (model-labelled), on real processes. Release 0.3.0 has it.

**How it showed.** A member was down during a purge, was replaced, and returned. The purge waited for its whole timeout, with "the log is not trimmed yet".

**Cause.** A former member replaces its log only by a base whose topology no longer assigns it the log. The members trim only through the purge's start, which preceded that change.

**Fix.** The command starts again at the current version when a server loses its log role.

**Test.** `test_purge_completes_although_a_log_member_is_replaced`.

**Cost.** Such a purge compacts its range again, and takes another `--version-retention`.
