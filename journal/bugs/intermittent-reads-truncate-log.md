# Intermittent read errors truncated intact logs

A model acting as tester found it on real processes (model-labelled). The log members restarted while 20% of their reads failed at
random. Their logs stayed truncated after the errors had ended, and acknowledged commits were in none of them.

## Cause

Five failed reads of one block and one successful read of another counted as a bad sector. Random errors soon produce that sequence.

## Fix

The first failed block must fail 20 more times, between which all reads of another block succeed. Otherwise the start fails with an I/O
error and truncates nothing. By calculation, independent errors of any rate pass with a probability below 10^-12.

## Test

`LogStorageTest.NeverTakesIntermittentReadErrorsForDamage`, with random and periodic errors.

## Cost

A read that meets a bad sector makes 20 more failing and 210 more successful reads of one block.

For a block that fails in every attempt, see [unreadable-block-truncates-log.md](unreadable-block-truncates-log.md).
