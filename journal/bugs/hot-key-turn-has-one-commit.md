# A turn on a contended key had one commit

Found by a model acting as tester (model-labelled).

- **Symptom.** Two cached sessions with 16 calls each on one key ran at about a tenth of their earlier rate.
- **Cause.** While the key had a queue, each call emptied its pipeline and took a ticket.
- **Fix.** The commits that a session submits while the first of its turn is pending belong to that turn. The last of them
  releases the ticket.
- **Test.** `CachedHotKeyPipelineTest.TurnIncludesPipelinedCommits`.
- **Cost.** A turn has up to `pipeline_depth` commits. Two sessions made 1,179 commits in 3 s, and one alone 2,837 (one run,
  on an oversubscribed machine).
