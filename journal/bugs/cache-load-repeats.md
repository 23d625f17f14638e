# The load of a cached range restarted forever on a slow link

**Found by** a model acting as tester (model-labelled).

**Symptom.** An idle client occupied most of its link without end, if 1 MiB took over 5 s, or the whole range took longer than
`--version-retention`.

**Cause.** Each page had a fixed timeout, the load's version was not pinned, and each failure restarted the load within 1 s.
A first fix, with only a pin and a growing timeout, still failed on a real link: there the client also kept replacing its
connection while large replies were queued, which ends a load too.

**Fix.** Each read of a load pins its version. If a load is interrupted after 250 ms or more, the next one has twice the timeout,
and pages of about 32 KiB. From the third such failure on, the range is read from the servers, and the next load waits for 8 to
256 s. The reads of an ended load are cancelled.

**Tests.** `SlowLoadTest.*`.

**Cost.** A load that takes over 100 ms holds a pin, as a snapshot does. On a slow link, the first attempts are still wasted.
