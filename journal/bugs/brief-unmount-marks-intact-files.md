# A brief absence of the target made the writer mark intact files

**Found by** a model that reviewed the archive's fixes (model-labelled), by reading.

**How it showed.** In a unit test, a target that was absent for a few reads got a gap. `history` and a follower then lacked commits that were intact.

**Cause.** The check for missing files and a failed merge both took an absent file for a lost one. Only the following write of the manifest noticed an absent target.

**Fix.** A suspected file is marked only if it fails again between two successful reads of the manifest.

**Test.** `ArchiveFaultTest.BriefAbsenceOfTargetMarksNoFile`, which tries outages of each length.

**Cost and limits.** Two reads of the manifest when a file is suspected. Two outages, one over each check of the file, with a presence between them, can still mark it.
