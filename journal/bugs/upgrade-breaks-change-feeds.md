# Raising the cluster version broke every deployed change feed

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After `tillerkv upgrade`, a running feed failed with `corruption`, and the archive's writer retried that error without archiving anything.

**Cause.** A log page held records in the format of the cluster version, and clients parse them with the code of their own release.

**Fix.** The server encodes every record of a page in format 3. Nothing that a client parses depends on the cluster version.

**Tests.** `test_change_feed_and_archive_of_old_release_continue_after_upgrade`.

**Cost and limits.** One further copy of each record in a page.
