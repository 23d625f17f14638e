# The read-write role could run `restore --lost-shards`

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** It refilled two ranges, although the manual requires the admin role.

**Cause.** The refill of user rows sent only requests that an import also sends.

**Fix.** The command starts with a query that needs the admin role. The read-write role can still import into a lost prefix, as documented.

**Tests.** `test_only_prefix_restore_works_without_admin_role`.

**Cost.** None.
