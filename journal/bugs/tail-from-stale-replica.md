# A winner replayed the log from a stale replica's position

A model acting as tester found it on real processes (model-labelled). With one hung log disk, a takeover by a node that was
no standby took up to 16 s.

## Cause

A source starts the tail near its own commit point, and a follower without a position accepted every member.

## Fix

It accepts only sources with at least the median commit index, also after a gap.

## Test

`StalledServerTest.WinnerWithoutHistoryTakesTailFromCurrentReplica`.

## Cost

None known.
