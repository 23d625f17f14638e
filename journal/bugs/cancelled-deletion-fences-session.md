# A cancelled `delete_client` deleted a later session

Found by a model acting as tester (model-labelled).

- **Symptom.** A task cancelled the asyncio `delete_client` and opened a session of that ID, which was then fenced.
- **Cause.** The cancellation ended only the wait. After a conflict, the client sent a new deletion with the newer generation.
- **Fix.** `Database::delete_client` takes a stop token, and sends no new deletion after a stop request. Both Python interfaces request the stop.
- **Test.** `test_cancelled_call_fences_no_newer_session`.
- **Cost.** None known. Not measured.
