# Imports with many parts took gigabytes on every log member

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** Two imports of 1,024 tiny parts took 1.4 GiB on each member, also after a restart.

**Cause.** Each step logged all parts of all active and 32 ended jobs, and a member keeps topology records in memory until its log is trimmed.

**Fix.** From cluster version 4 on, a topology difference holds only the changed jobs, and of an active job only the changed parts. A step that would take the topology above a third of the frame limit is refused.

**Tests.** `ImportStepsTest.DifferenceOfOneStepOmitsOtherPartsAndJobs`, `ImportStepsTest.PartsBeyondTheSizeOfAFrameAreRefused`.

**Cost.** A change of the protocol, behind cluster version 4, and a limit on the size of the topology. Not measured.
