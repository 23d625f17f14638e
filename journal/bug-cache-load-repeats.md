# The load of a cached range restarted forever on a slow link

**Found by** a model acting as tester (model-labelled).

**Symptom.** An idle client occupied most of its link without end, if 1 MiB took over 5 s, or the whole range took longer than
`--version-retention`.

**Cause.** Each page had a fixed timeout, the load's version was not pinned, and each failure restarted the load within 1 s.

**Fix.** Each read of a load pins its version. A reply that is outstanding at the timeout, or an expired version, doubles the
range's timeout. From the third such failure on, the range is read from the servers, and the next load waits for 8 to 256 s.

**Tests.** `SlowLoadTest.*`.

**Cost.** A load that takes over 100 ms holds a pin, as a snapshot does. On a slow link, the first attempts are still wasted.
