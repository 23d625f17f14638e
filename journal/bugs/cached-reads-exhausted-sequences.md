# On full row disks, a busy cached session stopped reading after a million sequences

Found by a model acting as tester (model-labelled).

- **Symptom.** With 256 concurrent read-only calls, every `run` failed with `unavailable` after 83,795 reads, until space was freed.
- **Cause.** Each refused commit, and each of its pipelined successors, uses a sequence that no leader records. At the limit, a call failed before it could [fall back to `VALIDATE`](cached-reads-failed-on-full-disks.md).
- **Fix.** At that limit, a call without writes takes the fallback at once.
- **Test.** `CachedSessionTest.ReadsContinueAfterRefusalsHaveExhaustedSequences`.
- **Cost.** Such a function runs twice, as in the fallback.
