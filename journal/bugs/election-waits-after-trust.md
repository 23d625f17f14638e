# An election waited for its disk timeout after `trust`

- **Found by:** 6 of 128,855 new simulator seeds, such as 41009527, and 43007234 with `--wrong-suspicions`.
- **Symptom:** No leader for 10 s or more after all faults had ended. Each seed had a `trust` between a candidate's pre-vote and its grant.
- **Cause:** A trusted voter counts only in a recovery election, which the pre-vote had not chosen. The candidate held every grant, could not win, and renewed
  the grants until its disk timeout: 5 s, doubled for each failed epoch. Only a refused grant or a closed connection ended that wait.
- **Fix:** An election that cannot win and has no pending grant ends as a contested one does, whatever has changed at the voters.
- **Test:** `ElectionRestartsAfterTrustBetweenPreVoteAndGrant` took 4,863 ms without the fix. The six seeds pass.
- **Cost:** None known. A pending grant at a hung disk still waits for the disk timeout.
- **Also seen:** Such a candidate opens a tunnel to itself, which the log replica closes at the reply to its probe. That only logs a line, and is unchanged.
