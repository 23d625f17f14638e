# A repeated import reported success while a part of its prefix stayed lost

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** One shard of an imported prefix was lost, and the operator repeated the import to refill it. The command exited with 0, and a scan still gave `range_lost`.

**Cause.** A published input and any readable row counted as a completed import.

**Fix.** If the prefix also overlaps a lost range, the command fails with `range_lost` and names the steps. It does not refill by itself, because clients may have changed those rows after the import.

**Test.** `test_repeated_import_does_not_report_success_for_its_lost_range`.

**Cost.** None.
