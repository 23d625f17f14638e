# Repeated elections ended an import whose table servers were working

**Found by** a model (model-labelled), in an import of 3 TB on 500 machines.

**How it showed.** Elections repeated for 138 s, and 29 of 40 parts failed with `overloaded`. One part waited 120 s for a file in flight before it printed its error.

**Cause.** These were found by reading and reproduced in the simulator; the large run was not repeated.

- After each refusal of a file, such as the routine `overloaded` of a busy table server, the importer waited for a query to the leader. The query was resent for `--timeout`, and its failure then ended the command.
- A stored file waited for the report of a slow server, and kept its slots meanwhile.
- After the first failure, each other file used up its own timeout.
- The check that the prefix is empty ended the command with `transaction_too_old` if an outage outlasted its version.

**Fix.** No file waits for the leader: the query and the report run in the background, and their temporary errors are ignored. The first file that gives up ends all others. The check takes a new version.
The steps that begin, finish and publish a part need the leader, and still fail after `--timeout` without one.

**Tests.** `ImportTest.RefusedFileIsStagedWhileLeaderDoesNotAnswer`, `ImportTest.ReportOfSlowReplicaDelaysNoFileWhileLeaderDoesNotAnswer`, `ImportTest.FirstFailedFileEndsAllOthers`, `ImportTest.EmptinessCheckOutlastsVersionRetention`.

**Cost.** Not measured. A retry may use the previous list of servers once more.
