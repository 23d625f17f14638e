# Two one-time backups into one target both succeeded

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** On a store that ignores `If-None-Match`, both exited with 0 and left a damaged backup.

**Cause.** Only conditional writes excluded a second backup.

**Fix.** Each backup stores a claim file with a name of its own, and continues only if a listing then shows no other file.

**Tests.** `TargetClaimTest.AtMostOneOfTwoBackupsGetsATargetWithoutConditionalWrites`.

**Cost.** Two backups that start at the same moment can both fail.
