# A copy was verified by its original's marker

A model acting as tester found it on real processes (model-labelled). With `--data-dir data` in two working directories of one
machine, a copy started verified under its frozen original's disk ID, and a commit that it acknowledged was lost.

## Cause

The marker identified the directory by its path as typed. A symbolic link, a mount or a rename leads one path to two directories
as well.

## Fix

The log state holds the device and inode numbers of the locked directory. A start that finds others is unverified. The marker
keeps its scope, so it still reveals an old copy at the same path.

## Test

`test_marker_verifies_no_copy_at_path_of_original`.

## Cost

The log state has the new field `directory_id`. The first start after the upgrade counts as a reboot.
