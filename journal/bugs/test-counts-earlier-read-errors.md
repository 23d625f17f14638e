# A test of unread replies failed on a busy machine

- **Found by:** A run of CI on a busy machine.
- **Symptom:** `test_client_that_does_not_read_gets_refusals_instead_of_unbounded_replies` received no refusal, once.
- **Cause:** It waited for 10 read errors in a shared cluster, whose earlier tests had left 5 and 7 in two starved runs. With 10
  it would start to read at once, so that no read is refused. The failed run did not record the count.
- **Fix:** It waits for 10 further errors, and gives a slow node 10 s to report them.
- **Test:** That test.
- **Cost:** None.
