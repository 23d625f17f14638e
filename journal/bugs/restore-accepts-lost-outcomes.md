# A full restore accepted a version whose outcomes were lost

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A backup taken after the loss of the system rows restored with exit code 0. A repeated payment with the same client ID and sequence then
applied twice.

**Cause.** A lost range is an empty file with a flag, which the full restore ignored.

**Fix.** `ArchiveReader::read_rows` fails with `range_lost` for such a file, in every mode. A full restore refuses lost system rows always, and lost user rows
without `--force`. It names the newest intact version, whose search no longer assumes a single loss. `status` now advises `--lost-shards`.

**Tests.** `test_gap_in_system_rows_needs_full_restore`, `test_rest_of_a_cluster_with_a_lost_range_is_backed_up_and_restored`, `LostPartitionsTest`.

**Cost.** A backup without its system rows can be loaded only by prefixes.
