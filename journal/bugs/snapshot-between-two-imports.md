# Replacing every disk lost a snapshot between two imports of a range

**Found by** a model acting as tester (model-labelled). Release 0.3.0 has it too.

**How it showed.** The log still held both publications. After the third disk, the snapshot got `transaction_too_old`.

**Cause.** An empty replica replays each publication without its files, and cleared the range at that version. The versions of a key must not decrease, so its copy could not start below
the last publication.

**Fix.** Such a publication clears only the keys that the replica still serves. The others are missing already, and their copy obtains the import from its source's history.

**Test.** `RepeatedImportTest.SnapshotBetweenTwoImportsSurvivesReplacedDisks`.

**Cost.** If a version between the imports is retained, the rebuild copies the rows of both, and those of the second through the write buffer. Not measured.
