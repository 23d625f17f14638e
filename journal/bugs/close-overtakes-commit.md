# `session.close()` refused commits that were called before it

Found by a model acting as tester (model-labelled).

- **Symptom.** If a transaction had started a watch, its commit and all later ones failed with `closed`: 90 to 100 of 100, without a cache.
- **Cause.** Those commits waited in `CommitQueue` for the watch's initial read, and `close_session` bypassed that queue.
- **Fix.** The close takes its position in the queue, so it refuses only later commits. None of 100 was refused.
- **Test.** `SessionCloseRefusesOnlyLaterCommitsWhileOneWaitsForWatch`. `CallbackOfQueuedCommitMayCloseDatabase` used the bug to make
  queued commits fail. It now calls them after the close, and has the same assertions.
- **Cost.** `close` waits for those reads, up to its timeout.
