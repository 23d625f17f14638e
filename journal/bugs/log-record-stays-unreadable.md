# A log record stayed marked as unreadable after the read errors had ended

A model acting as tester found it on real processes (model-labelled). After 6 s of random read errors on all log members, shard replicas
that replayed the log stayed at their index, and sometimes commits stopped, until a member was restarted. No data was lost.

## Cause

A log replica never lowered its `unreadable_index`, and followers excluded it as a source of every record through that index. One invalid
record also failed the read of the intact ones before it. Real damage in a different record on each member had the same effect.

## Fix

The replica reads the record again every 5 s, and clears the index once it is readable or trimmed. A follower without a better source tries
the replicas that have not trimmed its next record. A read returns the records before an invalid one.

## Tests

`LogReadErrorTest.FollowersResumeAndNoticesOmitUnreadableIndexAfterReadErrorsEnd` and `FollowersReadRecordsThatAreEachIntactOnTwoMembers`.

## Cost

A bad sector is read again every 5 s until it is trimmed, and more often while a follower has no other source.
