# A full disk blocked the recovery of a manifest or of a table's tail

**Found by** a model acting as tester (model-labelled), as a lead. A unit test on a full tmpfs confirmed it.

**How it showed.** A store with an empty manifest and an intact mirror reported `corruption` and did not open.

**Cause.** The recovery writes a trial manifest, and the restoration of a tail may extend its table. Neither could use the reserve.

**Fix.** After `out_of_space`, each borrows from the reserve and runs again. The reserve is then restored as far as it fits.

**Test.** `SmallDiskTest.RepairOfMetadataBorrowsReserve`.

**Limit.** Without a sufficient reserve, the server repeats the open until the disk has space. No file is lost.
