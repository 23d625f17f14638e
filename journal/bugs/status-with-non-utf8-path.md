# A path that is not UTF-8 made every node look unreachable

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** `status` reported malformed frames during a log disk failure.
- **Cause:** A disk error with its path was copied into a Protocol Buffers `string`, which must be UTF-8.
- **Fix:** The free-text fields of a node's status are `bytes`, which has the same encoding.
- **Test:** `test_status_shows_election_failure_with_path_that_is_not_utf8`.
- **Cost:** None.
