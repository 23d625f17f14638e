# A store with intact tables did not open without its manifest or `CURRENT`

**Found by** models (model-labelled): a review of the journal, and a tester on real processes for the power loss.

**How it showed.** With a truncated manifest, without `CURRENT`, or after a power loss that kept the size of an unsynced append but only its first sector,
the store reported `corruption` at every open. If that happened to the last copy, the shard served nothing.

**Cause.** The manifest was a single copy, and RocksDB accepts a short last record but not a torn one. The tables cannot replace it: only the manifest
has the sequence numbers of ingested files, and tells a merge's inputs from its outputs. Reading both would count deltas twice.

**Fix.** Each manifest has a mirror. After a confirmed failure to open, `recover_manifest` tries each manifest and mirror, without its last records if
they are invalid, in a directory of hard links. It installs the newest, if that reaches the sequence number in `SEQUENCE` and its tables all exist. The applied log position
is stored with the rows, so a recovered store never serves an earlier state as the current one.

**Tests.** `PersistentFaultTest`: `RecoversEveryFlushWithoutManifestOrCurrentFile` and `DiscardsTornAppendToManifestAndMirror`. `KeepsTablesWhenEndOfManifestIsLost` and
`KeepsTablesWhenCurrentFileIsMissing` now also remove the mirror or `SEQUENCE`, and still require `corruption`.

**Cost.** One more write and sync for each change of the manifest. The format gains the file `MIRROR-<number>`, which the first open creates.

For a loss from both copies, see [lost-manifest-and-mirror.md](lost-manifest-and-mirror.md).
