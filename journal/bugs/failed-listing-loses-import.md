# One failed file operation on each replica lost a published import

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The opening of the staged directory failed once on each replica while it applied the publication. The command had succeeded, every replica waited to copy the rows from another, and all deleted their intact staged files.

**Cause.** `plan_publication` took an error of the listing, or of the check of the files, for the absence of files.

**Fix.** Both errors fail the store, which reopens and applies the record again. Only a successful listing without the files makes a replica copy the range.
A staged file counts as damaged only if a second read fails too.

**Tests.** `ImportTest.FailedListingOnEveryReplicaLosesNoPublishedRow`.

**Cost and limits.** A replica whose staged directory stays unreadable applies no further record. If reads of a staged file fail twice in a row on all replicas, after a restart and before the first flush, they still give it up; that is by inspection.
