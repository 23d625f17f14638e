# The writer ignored SIGTERM while S3 did not answer

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The exit took 147 s instead of 10 s.

**Cause.** The thread that handles signals needed the lock that a stalled request held.

**Fix.** That thread reads only a copy of the progress, and ends the process after 10 s, which the archive survives like a crash.

**Tests.** `test_signal_ends_a_writer_whose_target_does_not_answer`.

**Cost.** None.
