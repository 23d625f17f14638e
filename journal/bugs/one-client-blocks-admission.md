# One client kept the node's other transactions from starting

**Found by** models acting as testers (model-labelled).

**Symptom.** While one client ran 10,000 transactions that each read 1 MiB, another client's small transactions took 4 to 9 s.
While cached sessions used all of a node's credits, no other transaction started.

**Cause.** Admission counted a first read as an imminent commit, also while it only waited for its own client's earlier replies, or for a
version that does not exist. And commits of cached sessions, which wait for no admission, alone kept the backlog at its limit.

**Fix.** Such reads are not counted; a client counts as backlogged once its oldest read has waited for 100 ms. One transaction
starts after every 8 commits with reads, whatever the backlog.

**Tests.** `TransactionsThatWaitForLargeRepliesDelayNoOtherClient`, `ReadsOfFutureVersionDelayNoOtherClient` and
`TransactionsStartWhileCachedSessionsUseAllCredits` of `ClientLimitsTest`.

**Cost.** The start of such a burst still delays other clients for one admission window of 250 ms.
