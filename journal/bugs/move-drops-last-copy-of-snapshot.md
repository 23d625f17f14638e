# A move removed the last replica of an open snapshot

**Found by** a model, by reading (model-labelled). Reproduced in the planner's model, not on real processes.

**How it showed.** Only the source of a move held a snapshot that was older than the retention period. If it did not answer the target for 15 s, the target copied the newer versions
from another replica, and the move then deleted the snapshot.

**Cause.** Silence does not prove that a version is gone. The copy must go on nevertheless, since the newest rows need their redundancy, and omitting a version loses nothing by itself.
The loss came from the leader, which ended a move once the target held the retention period, whatever the open snapshots needed.

**Fix.** A working replica is not removed while it alone holds the version of an open snapshot. `status` names it, and the move ends when that snapshot closes.

**Rejected.** Copying the history later, when the silent replica returns: the range would be missing on a healthy replica meanwhile, which risks the newest rows for the sake of a snapshot.

**Test.** `ConcurrentCopyTest.LastReplicaWithOpenSnapshotStaysIfCopyOmitsThatVersion`.

**Cost.** Such a drain waits for the snapshot. A replica that stays down until it is replaced still takes its versions with it.

**Found in the review** by a model acting as tester, on real processes (model-labelled).

1. A late report or a pause of the source ended the move. A source without a report may now hold any version, until it is dead or its disk is declared lost
   (`SilentReplicaWithOpenSnapshotStaysUntilItIsDead`).
2. A regression: an import waits for the moves of its shards, and so waited for the snapshot. The shards of an import are now exempt, so such a snapshot can lose those keys
   (`OpenSnapshotDoesNotHoldMoveOfImportedShard`). That the import also ignored its `--timeout` meanwhile was not traced.
3. A later review cut the client off for 6 s. Table servers reported only the pins that were renewed within 3 s, so the move ended. They now also report the oldest other unexpired
   pins, and those hold a move too (`LastReplicaWithSnapshotOfSilentClientStaysUntilItsPinExpires`, `UnrenewedPinTest`). Such a drain ends up to 60 s after the snapshot is closed.
   `status` and `wait` still count only renewed pins as open snapshots.
4. The move still ended if every server that had received the pin restarted while its client was silent. The pins in the log had been left out because they do not expire in an idle cluster,
   but the leader advances the log's time during every move. Each server now also reports them (`IsReportedByServersThatOnlyFindItInLog`). A restarted server does not see the earlier records.
   So while no server knows all logged pins, a source stays if it may be the last replica of any unexpired version (`LastReplicaWithOldVersionsStaysUntilSomeServerKnowsAllPins`).
   Such a move ends up to 60 s after a restart of all servers; no other cost was measured.
   Two cases remained, which have [their own page](drain-misses-unreported-pins.md).
