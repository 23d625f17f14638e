# A flipped bit in a table's footer passed for a newer format

**Found by** `row_files_fuzzer`, which was then loosened; a model acting as tester (model-labelled) showed it on real processes.

**How it showed.** With the footer's format version changed from 5 to 7, the store was refused with `invalid_argument` and never rebuilt.

**Cause.** That field has no checksum, and versions up to 15 counted as newer.

**Fix.** From version 6 on, RocksDB writes a second magic number into the footer (`table/format.cc`). A store that fails to open is refused as newer only if
one of its tables has that number.

**Tests.** `PersistentFaultTest.WritesTableFormatVersion5AndRefusesNewerOneWithoutDamage` fails at 7d41fee. The fuzzer again accepts only `corruption`.
No table of a newer RocksDB was available, so the test writes the magic number itself.

**Cost.** None.
