# A conflict failed all reads of the running cached attempt

Found by a model acting as tester (model-labelled).

- **Symptom.** In Node.js, a function with two concurrent helpers left at the first failure. The second was an unhandled
  rejection, which ended the process.
- **Cause.** The rejection of an earlier commit discarded the attempt, and failed its reads with `aborted`.
- **Fix.** Its reads are served until its call has returned. It still never commits.
- **Test.** `CachedSessionTest.ReadsOfDiscardedAttemptSucceed`.
- **Cost.** The rejected call runs again only after the discarded function has finished its reads.
