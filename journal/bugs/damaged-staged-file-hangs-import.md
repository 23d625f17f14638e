# One damaged staged file on one replica blocked an import forever

**Found by** a model acting as tester (model-labelled), on real processes. Release 0.3.0 has it.

**How it showed.** A byte of the first block of a staged file was inverted, and its server restarted. The last part never ended, and the prefix stayed reserved.

**Cause.** The listing reads a file's first and last keys, and omitted it. The check before a copy read only its footer and index, and found it present, so no replica sent it again.

**Fix.** Opening a staged file first makes the listing's check.

**Test.** `test_damaged_staged_file_of_one_replica_is_replaced`.

**Cost.** Two more block reads at the first open after a restart; not measured.
