# Drains and disk replacements discarded the finished parts of an import

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** Part 0 of 2 succeeded, and the three table servers were replaced one at a time, as documented. Part 1 then failed with `range_lost`.

**Cause.** A move and a rebuild copy only rows. Staged files went to a new replica only at the publication.

**Fix.** Each server remembers for which disks of a shard its staged files were written, and sends them to every other disk that the shard gains. After a restart it checks all of them.
While it does, it is not retired, and `status` and `wait` report it as copying. A target that accepts no file for 60 s no longer delays either.

**Test.** `ImportTest.KeepsPartWhileAllItsReplicasAreDrained`.

**Cost.** A drain during an import also copies its staged files, which the publication needed anyway. Several replicas can send the same file. Not measured.
