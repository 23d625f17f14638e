# Ended owner leases took unbounded memory

Found by a model acting as tester (model-labelled).

- **Symptom.** 100,000 ended leases with values of 4 KB, each of which owned one client ID, took 1.1 GiB on each node.
- **Cause.** Only live leases were counted. An ended one stays until its IDs are claimed.
- **Fix.** `open_lease` fails with `too_large` while the ended leases take 64 MiB. Removing the oldest instead would hide their IDs from the
  engines that should claim them.
- **Test.** `OwnershipTest.EndedLeasesThatOwnIdsAreLimited`.
- **Cost.** An application that never claims those IDs can open no lease after about 200,000 small ones.
