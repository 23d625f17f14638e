# Commits that saturated the leader delayed the takeover of actors

- **Found by:** A model, in a [run on 46 machines](../cold-leader.md) (model-labelled).
- **Symptom:** After the loss of the leader and both standbys, the takeover took up to 31 s, and calls timed out.
- **Cause:** Claims always yielded to commits. They had a fifth of the requests in flight and of the leader's decisions, and far less of its bytes.
  If the log was the bottleneck, the leader also kept up to 8 MiB in flight there. Each step of a takeover waited for all of it: the end of the lease, two listings, and each round of claims.
- **Fix:** An opening that has waited 250 ms is overdue. Its client then raises its window to its share of 16,384, which equals the credits of commits, and the leader gives openings half of its decisions and bytes.
  A first limit on the bytes in flight was removed again, and [another one](takeover-waits-for-appends-in-flight.md) has replaced it.
- **Test:** `TakeoverIsPromptWhileCommitsSaturateLeader` and `OverdueOpeningsGetHalfOfDecisionsOrBytes`.
- **Cost:** During a takeover on a saturated cluster, commits keep half of the capacity instead of four fifths. That was not measured.

[The news of the lease's end](watches-wait-for-commit-backlog.md) waited for the backlog too.

## On real processes

`bench.failover` killed the leader and both standbys of 8 nodes, with 80,000 actors, a TTL of 1 s and 11,000 actions/s. All traffic to the table servers shared 60 Mbit/s until about 40 s after the fault,
which let the log commit about half of that load. The machine's load average was over 100. Each row is one run, in which no call failed and the data passed verification.

| Build | End of the lease known to the five survivors, s | Their shares of the 30,000 actors open, s |
| --- | --- | --- |
| Before | 35 to 40; one never took a share | 63 to 71 |
| With both fixes and the limit on bytes in flight | 2.1 to 2.8 | 9.2 to 17.8 |

With the first fix alone, some engines still learned of the end only after 26 s or more. No run has repeated the 46 machines with a saturated leader.
