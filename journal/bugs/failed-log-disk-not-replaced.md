# A member with a failed log disk was never replaced

A model acting as tester found it on real processes (model-labelled). Nothing had moved after 8 times
`--dead-server-timeout`. A learner with such a disk blocked the replacement of a dead member.

## Cause

Only the connection and the row store's error counted as an outage.

## Fix

A member or learner whose log reports an error, or stores none of the committed records, for that timeout leaves the log. The
topology remembers the failure, and the choice of a learner prefers other servers.

## Test

`FailedLogDiskTest.MemberIsReplaced` and `LearnerIsReplacedAlthoughLeaderChanges`, each with a failing and a hung disk.

## Cost

Each spare with a failed log disk delays a replacement by one timeout.
