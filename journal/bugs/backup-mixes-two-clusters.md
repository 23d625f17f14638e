# A backup held rows of two clusters

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** One of `--addresses` belonged to another cluster. Its rows or its log entered the backup or archive, and verification passed.

**Cause.** Each thread connected with rotated addresses and selected its own cluster. The identity came from yet another connection.

**Fix.** The first connection selects the cluster, and all others get its ID. `HistoryGuard` compares the identity of each connection with the target's before
its data is stored.

**Tests.** `test_address_of_another_cluster_adds_none_of_its_rows`.

**Cost.** Two more requests to the leader for each row file.
