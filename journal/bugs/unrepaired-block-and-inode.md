# An unreadable last block and a damaged inode were never repaired

- **Cause:** ext4 reads a block before it overwrites a part of it, so restoring a table's tail failed on the sector that it should repair. It also
  reports a damaged inode at `open`, and the store expected `EBADMSG` and `EUCLEAN` only from reads.
- **Fix:** Tails are copied and restored in whole blocks. Those two errors mean damage from any call of RocksDB.
- **Limit:** A tail copy of 0.2.0 can begin inside a block, which it then cannot repair. Other replicas do.
- **Tests:** `RestoresTailWithUnreadableLastBlock`, `ReportsDamagedInodeOfTableAsCorruption`.
