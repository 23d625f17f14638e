# Short-lived leaders never ended a dead engine's lease

- **Found by:** A model acting as tester (model-labelled).
- **Symptom:** With a new leader every 1.2 s, a dead engine kept its lease of 4 s.
- **Cause:** Each leader had to miss two renewals itself, because its predecessor may have received one after its last announcement.
- **Fix:** A node sends the last confirmed renewal of each lease again on a new route, so the successor receives it too. From cluster version 4, where all nodes do so,
  the time in which successive leaders receive no renewal at all adds up. Each must still count 200 ms, in which those copies arrive.
- **Also fixed:** An election during the wait of 3 s after an outage ended that wait. The successor now continues it.
- **Test:** `LeaseExpiresUnderShortLivedLeaders` and `SuccessorContinuesWaitAfterOutage`. `RenewalThatLeaderNeverAnnouncedOutlivesIt` fails without the safeguard `resend_renewals`.
- **Cost:** Two further renewals for each lease at an election. Not measured.
- **Limit:** A leader that hears from most nodes for under 200 ms counts toward no end.
