# The election alert no longer reported failing leaders

A model found it in a review of changed tests (model-labelled). The threshold had risen from 5 to 50 elections in 10 minutes.

## Cause

Wrong suspicions, which are short and expected, shared one counter with real failures.

## Fix

A leader counts a wrong suspicion if it is deposed within one lease duration of sending a renewal that a quorum answered.
`TillerkvFrequentElections` subtracts those, and has the threshold 5 again. `TillerkvFrequentWrongSuspicions` reports more
than 30.

## Test

`monitoring/alerts_test.yml`, on both sides of each threshold, and
`StalledServerTest.OnlyPauseWithinLeaseDurationCountsAsWrongSuspicion`.

## Cost

The alert needs nodes that export `wrong_suspicions_total`.
