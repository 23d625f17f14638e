# Journal

Each file records one design decision: the problem, the options that were tried with their figures, and the reason for the choice. The files describe
the code of their time; [docs/](../docs) describes today's. [bugs/](bugs) has one file for each bug and its fix.

| Commit | Meaning |
| --- | --- |
| 057b4ae | The baseline for performance figures |
| 05028c2 | Release 0.1.0 |
| 7d41fee | The release after it, which has no number of its own |
| 32570ad | Release 0.2.0 |
| 6a666fef | Release 0.3.0 |
| 6b8db830 | Release 0.4.0. All later commits belong to 0.5.0 |

[fix-reviews/](fix-reviews) has the model-labelled tests of the fixes of 0.4.0, and [one page](costs-of-0-4-0.md) has their measured cost.
The work on 0.5.0 has model-labelled tests of [the commit path](release-tests/commit-path-at-db2c88c5.md) and of [the table servers and the archive](release-tests/tables-and-archive-at-db2c88c5.md).

## Decisions

- [Opening sessions without delaying commits](activation.md)
- [Actor hosts](actor-hosts.md)
- [Row store costs that grew with size or age](aging.md)
- [The cost of applying a commit](apply-cost.md)
- [Archiving imported rows before their publication](archive-before-publication.md)
- [The continuous archive](archive.md)
- [Backup, restore and metrics](backup.md)
- [Baseline](baseline.md)
- [Name lookups and standard error](blocking-calls.md)
- [Broadcast lag](broadcast-lag.md)
- [Compile time](build-time.md)
- [A C API under the Go and C# clients](c-api.md)
- [Cached sessions in Python and Node.js](cached-bindings.md)
- [Cached sessions: the client's pipeline and the leader's checks](cached-sessions.md)
- [Cached snapshots](cached-snapshots.md)
- [A caller's mistakes](caller-mistakes.md)
- [Reloading certificates](certificate-reload.md)
- [The change feed reads pages of the log](change-feed.md)
- [Copying a range to a shard replica](checkpoints.md)
- [Failover with one client ID for each actor](client-cache.md)
- [How a client call ends](client-call-ends.md)
- [Client CPU time of a cached commit](client-cpu.md)
- [A deleted client is a client row under a hashed ID](client-deletion.md)
- [Client IDs and retries in the client library](client-ids.md)
- [Tuples, range iterators, queues and packages](client-layers.md)
- [A configured cluster ID](cluster-id.md)
- [The cluster version](cluster-version.md)
- [A leader without cached client rows](cold-leader.md)
- [Reads after a restart with cold caches](cold-start.md)
- [The encoding of a commit request](commit-request-format.md)
- [Compaction](compaction.md)
- [Conflict index](conflict-index.md)
- [What a read conflicts with](conflict-ranges.md)
- [One rule for a node's limits](connection-budget.md)
- [Closing a dead server's sockets first](crash-detection.md)
- [Default sizes of the caches and the log](default-sizes.md)
- [Dense servers](dense-servers.md)
- [Node cache, log relaying and io_uring](design-alternatives.md)
- [Design review](design-review.md)
- [One budget for the space of the rows](disk-budget.md)
- [Sizing figures from before zones and imports](earlier-sizing.md)
- [The event loop](event-loop.md)
- [Failure detector](failure-detector.md)
- [Sharing the leader between connections](fair-queue.md)
- [False elections](false-elections.md)
- [Faults on real processes, and fuzzing](fault-tests.md)
- [Copies of whole files](file-copies.md)
- [Ingesting row files](file-ingestion.md)
- [Flow control between the nodes and the leader](flow-control.md)
- [A GC watermark in the log](gc-watermark.md)
- [One handover rule](handover-rule.md)
- [Health without a connection mesh](health-summaries.md)
- [Health](health.md)
- [A history check that takes no longer than its run](history-check-speed.md)
- [Starvation on a hot key](hot-keys.md)
- [Identity of disks, clusters and histories](identity.md)
- [Import and restore without the leader](import.md)
- [Purging cleared values](purge.md)
- [Joint consensus for the log members](joint-consensus.md)
- [Large requests](large-requests.md)
- [The leader's link](leader-link.md)
- [What limits a leader with four cores](leader-machine.md)
- [What limits the peak on one machine](peak-limits.md)
- [The thread that decides commits](leader-thread.md)
- [Lease fencing](lease-fencing.md)
- [Assumptions about libraries and the kernel](library-assumptions.md)
- [A log replica that falls behind](log-catch-up.md)
- [Compression of the log's links](log-compression.md)
- [Log record format 3](log-record-format.md)
- [Log storage](log-storage.md)
- [The parts of the log writer](log-writer-parts.md)
- [Long transactions](long-transactions.md)
- [Lost ranges](lost-ranges.md)
- [Message budgets](message-budgets.md)
- [A rebuild copies the newest rows first](newest-rows-first.md)
- [When a client leaves its node](node-selection.md)
- [Costs of operations outside the arcade workload](operation-costs.md)
- [Storing outcomes](outcome-rows.md)
- [Owner leases](owner-leases.md)
- [One detector for every choice of a peer](peer-selection.md)
- [Open snapshots and read memory](pins.md)
- [What a split, a merge and a move are worth](placement-costs.md)
- [Server reports off the commit thread](placement-thread.md)
- [A popular actor keeps its reservation for its backlog](popular-actors.md)
- [Which servers must return after a power loss](power-loss-recovery.md)
- [A Spin model of the lease protocol](protocol-model.md)
- [Batches, pacing and proxies between the nodes and the leader](proxies.md)
- [Repairing only what was lost](range-repair.md)
- [The read path](read-path.md)
- [Bugs known from the refused changes](refused-changes.md)
- [Stalls that were reported under full load](reported-stalls.md)
- [A budget for reservations](reservation-budget.md)
- [Restores from an archive, and the standby cluster](restore.md)
- [Retry storm and overload](retry-storm.md)
- [Fewer bytes for each row: compression, filters, the planner and the write buffer](row-compression.md)
- [Row storage](row-storage.md)
- [Scale-out](scale-out.md)
- [Separate machines: failover, sustained load and the promise check](separate-machines.md)
- [One sequence, one commit](sequences.md)
- [Shard placement, trimming and throttling](shard-placement.md)
- [Deterministic simulation](simulation.md)
- [Tests of size on separate machines](size-tests.md)
- [A faster thread for decisions](staged-leader.md)
- [Standbys that lag](standby-lag.md)
- [Storage errors](storage-errors.md)
- [Narrow store interfaces](store-interfaces.md)
- [Subscriptions](subscriptions.md)
- [Successors that can carry the load](successors.md)
- [Table server faults](table-failover.md)
- [Takeover](takeover.md)
- [A first run of the target with actor hosts](target-preview.md)
- [Running the tests in phases](test-phases.md)
- [Where the time goes](time-breakdown.md)
- [TLS, roles and commit point tags](tls.md)
- [Topology differences](topology-differences.md)
- [The leader's threads and the cost of wake-ups](wake-ups.md)
- [Watches](watches.md)
- [Contended runs are ordered by age](wound-wait.md)
- [A filter for the checks of old snapshots](write-filter.md)
- [Placement in zones](zones.md)
