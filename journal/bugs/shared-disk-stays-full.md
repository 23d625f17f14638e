# The log kept for a dead server filled shared disks repeatedly

Found by a model acting as tester, on real processes (model-labelled).

- **Symptom.** With one of three servers dead, and log and rows on one disk of 700 or 800 MiB, the disks filled again after each trim. In 2 of 5
  runs a flush then failed, and commits did not resume.
- **Cause.** A trim [passed the dead server](full-log-kept-for-dead-server.md) only while a log write failed.
- **Fix.** After such a failure, the leader keeps passing dead servers until none is dead.
- **Test.** `UnreplacedServerTest.LogDisksFillOnlyOnce`.
- **Cost.** None for that server, which had to copy its shards already. The log is not kept for another that dies meanwhile.

**Remainder.** The disks still filled once for each leader. If the rows then could not flush, no further trim was possible, and the log kept up to 8 trimmed
segments as spares instead of freeing them. Keeping only one spare was tried and undone: the test's commits still did not resume.
Deleting every spare while the rows lack space failed too, because the log then had no segment for the next commit.

**Second fix.** While its rows lack space, a server keeps one spare, and the leader passes dead servers as it does for a full log.
`TrimmedLogLeavesSpaceForRowsOnSharedDisk` is the test.
