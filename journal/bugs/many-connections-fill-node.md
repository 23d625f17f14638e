# A few busy connections filled a node's limits for all others

- **Found by:** A model reading the code (model-labelled); reproduced in the simulator.
- **Symptom:** Behind 66,000 validations of three connections, or as many unanswered reads of 1,030, another client's only request got `overloaded`.
- **Cause:** One connection can take half of each limit, and nothing was left for a connection that had taken none.
- **First fix:** Each connection may have 8 validations of 4 KiB in total beyond the node's limit, and as many probes or membership changes. The last quarter
  of the reads in flight is divided equally among the connections that have sent a read.
- **Tests:** `ManyConnectionsTest.HeldValidationsLeaveSpaceForOtherClient` and `.UnansweredReadsLeaveSpaceForOtherClient`.
- **Cost:** With over 49,152 reads or 192 MiB of them in flight, a busy connection's reads wait at the node. Not measured.
- **Commits:** The same allowance now covers commits (`HeldCommitsLeaveSpaceForOtherClient`; simulator only). Those of sessions are excluded, because a small one
  could overtake a refused large one. Each commit costs the node two more map updates; not measured.
- **Second fix:** Larger commits (`HeldCommitsLeaveSpaceForLargeCommit`), sessions and waiting transactions still reserved nothing, so [one rule](../connection-budget.md) replaced these allowances.
  An accepted commit still waits behind the others, because a node sends them in arrival order.
- **Rejected attempt:** A connection with no held commit could add one of any size while the node held under 256 MiB. The leader then decided the test's large commit.
  That helps neither sessions nor a queue that is full by its bytes, and without the bound each connection could hold one largest commit.
- **Watches:** 32 connections with 8 MiB of bounds each made the node refuse the only watch of another (`WatchesLeaveSpaceForOtherClient`). Clients with 8 or more watches now share 7/8 of the quota.
