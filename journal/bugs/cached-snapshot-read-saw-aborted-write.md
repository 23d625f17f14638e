# A cached `snapshot=True` read committed the value of an aborted write

Found by a model acting as tester (model-labelled).

- **Symptom.** A call ended with `unknown_outcome`. The next one read its key with `snapshot=True`, while another client aborted
  and acknowledged the first. It committed a copy of the aborted value.
- **Cause.** The read came from the overlay of pending writes and was not validated, and `outcome_discarded` keeps the running
  attempt.
- **Fix.** Such a read waits for the session's pending commits, and goes to the servers at one version. The attempt's other reads
  are validated from no later version, so all of them show one state.
- **Test.** `CachedSessionTest.SnapshotReadSeesNoWriteThatIsAbortedAndDiscarded` and
  `test_ordinary_read_after_a_snapshot_read_sees_the_same_state`.
- **Cost.** In a cached session, a `snapshot=True` read costs a round trip, and ends the pipelining of the calls before it.

The first form of the fix still chose a newer version when an earlier read-only call landed between two such reads. A load of transfers
and audits showed 16 wrong sums in 6,208 calls. `CachedSessionTest.SnapshotReadsKeepTheirVersionWhileEarlierReadOnlyCallLands` covers it.
