# Closing a database while `watch_leases` was read aborted the process

Found by a model acting as tester (model-labelled).

- **Symptom.** A Go engine that closed its lease and its database got SIGABRT within 1,500 closes.
- **Cause.** A close runs all delayed tasks. That of a stream then started a watch, which scheduled a task on the closed queue.
- **Fix.** The task returns if the client is closed. The other delayed tasks have such a check, or schedule nothing.
- **Test.** `CloseTest.ReadOfLeasesThatIsAboutToStartEndsWithClosed`.
- **Cost.** None.
