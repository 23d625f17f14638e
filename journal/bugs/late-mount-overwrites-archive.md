# A writer overwrote a file of an archive that was mounted later

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The writer began a new archive in the empty mount point. After the mount, its next file replaced one of the real archive.

**Cause.** File names held only an epoch and a counter, and were published by a rename that replaces.

**Fix.** File numbers start at a random base, no rename replaces a file, and a manifest is written only after its predecessor's checksum was read from the
target. A one-time backup checks before its manifest that its claim and files are listed.

**Tests.** `ArchiveTest.WriterChangesNoFileOfAnotherArchiveAtItsLocation`, `TargetClaimTest.DetectsAMissingFileAndAReplacedTarget`.

**Cost.** One more read for each manifest, and for each poll of a reader.
