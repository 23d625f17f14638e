# One damaged manifest made every version unreadable

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** One flipped bit in any manifest since the last whole one blocked all reads, and the writer could not resume.

**Cause.** Each manifest existed once, and a difference needs all its predecessors. Falling back to an earlier manifest would silently drop commits, and can
name files that a merge has removed.

**Fix.** Each manifest is stored a second time, and readers use the copy if the first is unreadable. Manifests that 0.3.0 wrote have no copy.

**Tests.** `ArchiveTest.DamageOrLossOfAnyManifestCostsNoVersion`.

**Cost.** One more write and one more removal for each manifest, which is four more requests a second.
