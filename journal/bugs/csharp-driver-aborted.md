# The conformance suite could hang forever in C#

Found by a model acting as developer (model-labelled), in one run on an overloaded machine. Both faults were in the tests.

- **Symptom.** The teardown of `test_closed_database_refuses_calls[dotnet]` never ended, and the driver had aborted.
- **Cause.** After 10 ms, C# notices that the run of a waiting function has ended, and disposes its transaction. If the test's read arrived later, it threw `ObjectDisposedException`, which ended the driver.
  Any function that outlasts its timeout had that race. The harness then waited for the reply to a request that it had sent after the driver's output had ended.
- **Fix.** The driver reports that exception of a transaction as `closed`, like the C API. A request to a driver that has exited fails.
- **Test.** `test_closed_database_refuses_calls` also reads after 0.2 s, which aborted the old driver.
- **Cost.** None.
