# Open: a standby's leader of 0.3.0 refuses the reload of lost system rows

Found by a model acting as tester (model-labelled), on real processes, in 2 of 2 runs.

- **Symptom.** The follower repeats that the cursor may have moved from version 0, and `promote` times out. A restart of the leader ends it. No row is lost.
- **Cause.** That leader accepts only the cursor's version that it remembers, and the follower cannot read the lost cursor. A leader of this release also accepts a request after which nothing was written.
- **Not attempted.** The old leader cannot be changed. The follower would have to take the version from that leader's status counters.
- **Test.** None remains, since no server runs beside 0.3.0.
- **Cost.** None, since nothing was changed.
