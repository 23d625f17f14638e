# Many current feeds fell behind without bound

Found by a model acting as tester (model-labelled), in the fix for [old cursors](old-cursors-starved-archive.md). No release had it.

- **Symptom.** Beside 16 MiB/s of commits, 2,000 idle feeds lagged by 4.3 s and 10.4 s after 16 s, in two runs. With 0.3.0 the lag was at most 0.3 s.
- **Cause.** A log member loaded two chunks of each class in a round, and then waited for the rest of its 2 ms. A chunk of 1 MiB serves 33 requests,
  so those feeds needed all of the 1,000 loads per second.
- **Fix.** A round repeats its steps until no request is due or its interval has passed. The lag is 0.3 s again.
- **Test.** `ChangeFeedTest.ManyCurrentFeedsKeepUpWithLargeCommits`.
- **Cost.** While requests are due, the feed thread works without a pause, as in 0.3.0.
