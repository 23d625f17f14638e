# The limit on ended leases blocked the takeover of their actors

Found by a model acting as tester (model-labelled), in the fix for [their memory](ended-leases-had-no-limit.md). No release had it.

- **Symptom.** 8,000 leases with values of 4,096 bytes, each with one actor, ended. `open_lease` then failed with `too_large`, so no engine could claim an actor.
- **Cause.** The ended leases could take 32 MiB, and the live ones 44 MiB.
- **Fix.** The limit is 64 MiB, and a static assertion keeps it above the size of all live leases.
- **Test.** `OwnershipTest.EndedLeasesThatOwnIdsAreLimited`.
- **Cost.** Ended leases can take twice as much memory.

Ended leases that nobody claims still count, so with over 20 MiB of them, the end of 10,000 leases of the largest size blocks `open_lease`. That breaks no promise: the manual states the limit,
and `open_session` without a lease and `delete_client` free the space. Any bound has such a case, because an ended lease cannot be dropped without losing the list of its actors.
