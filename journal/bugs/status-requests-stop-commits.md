# Status requests stopped all commits

**Found by** a model acting as tester (model-labelled).

**Symptom.** One read-only connection for each node, sending status requests, caused repeated elections.

**Cause.** Each request posted a task to the lease thread, without a limit. Probes, which need no credit, reached that thread in the same way.

**Fix.** `StatusService` shares one collection among the waiting requests, at most every 10 ms, and closes a connection with more than
16 waiting. Beyond 256 probes of a connection, further ones wait for credits.

**Tests.** `BurstOfStatusRequestsClosesConnection` and `ProbesBeyondLimitNeedCreditsAndLeaveSpaceForOtherClients` of `ClientLimitsTest`.

**Cost.** A status can take 10 ms longer.
