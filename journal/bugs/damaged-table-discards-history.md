# A damaged block of a live table made a replica discard its whole history

**Found by** a model acting as tester, in a log (model-labelled). It recurred in two of two runs of that tester's load with damaged blocks.

**How it showed.** The replica logged `discarding the damaged history`, and every open snapshot lost one replica for all keys of that server.

**Cause.** The history holds hard links to the live tables. After a failed read of an old version, the store repeats the read in the newest state, and blames the history if that works.
It also works if later writes hide the block, as a `clear_range` or the repair's own erasure does.

**Fix.** If the failed file is a link to a live table, the store verifies that table and reports its damage. The repair of the block then mends both.

**Test.** `DamagedBlocksTest.KeepsHistoryIfOnlyOldVersionReadsDamagedBlockOfLiveTable`.

**Cost.** That read verifies one table. Not measured. Damage in a file that only the history holds still discards it.
