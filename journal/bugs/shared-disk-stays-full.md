# The log kept for a dead server filled shared disks repeatedly (partly fixed)

Found by a model acting as tester, on real processes (model-labelled).

- **Symptom.** With one of three servers dead, and log and rows on one disk of 700 or 800 MiB, the disks filled again after each trim. In 2 of 5
  runs a flush then failed, and commits did not resume.
- **Cause.** A trim [passed the dead server](full-log-kept-for-dead-server.md) only while a log write failed.
- **Fix.** After such a failure, the leader keeps passing dead servers until none is dead.
- **Test.** `UnreplacedServerTest.LogDisksFillOnlyOnce`.
- **Cost.** None for that server, which had to copy its shards already. The log is not kept for another that dies meanwhile.

**Open.** The disks still fill once for each leader. If the rows then cannot flush, no further trim is possible, and the log keeps up to 8 trimmed
segments as spares instead of freeing them. Keeping only one spare was tried and undone: the test's commits still did not resume.
Deleting that last spare while the rows lack space is untried.
`KnownIssueTrimmedLogLeavesNoSpaceForRowsOnSharedDisk` is the expected failure.
