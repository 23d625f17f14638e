# A process that loaded two of the client's libraries aborted

Found by a model while it fixed [a related bug](application-schema-aborted-client.md) (model-labelled).

- **Symptom.** Loading both `libtillerkv.so` and the Python package aborted with "File already exists in database".
- **Cause.** Each contains the generated code, whose static initializers register the schemas in the one descriptor pool of `libprotobuf.so`. The Node.js addon does too.
- **Fix.** The three libraries are linked without that registration (`bindings/schema_registration.cpp`). Only servers use reflection. libprotobuf 3.21 registers a schema
  at its first reflective use, so such a use would still work in one library of a process. The conformance suite passed in all six languages with a preloaded library that aborts at any.
- **Rejected.** The lite runtime has no reflection, which the servers need to validate frames, so the client would need a second build of the schemas and of all code that includes them.
  Deferring the registration in the servers too is unsafe, because it does not lock the pool against their other threads.
- **Test.** `test_process_may_load_the_library_and_the_python_package` now commits through both, in both orders of loading.
- **Cost.** The build names an internal symbol of libprotobuf. With a version that lacks it, the option has no effect, and that test fails.
  Two shared libraries of an application that each link the static C++ client still register the schemas twice, as with any static library of generated code.
