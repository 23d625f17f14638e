# `promote` succeeded without archived commits while the follower was behind

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** With a backlog of 5.5 MB on a link of 4 Mbit/s, `promote` succeeded at version 300 of 330.

**Cause.** It took the second new report for one that was read after its start, but the follower pipelines 8 requests.

**Fix.** That of [the resumed reload](promote-stops-at-resumed-reload.md): each report proves when its manifest was read.

**Tests.** `test_promotion_ignores_reports_that_were_sent_before_it`.

**Cost.** None.
