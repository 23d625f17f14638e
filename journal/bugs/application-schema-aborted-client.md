# An application with its own `common.proto` could not use the C or C++ client

Found by a model acting as tester (model-labelled).

- **Symptom.** The C++ client failed to link, with a duplicate symbol. A C program aborted before `main`, with "File already exists in database".
- **Cause.** The schemas were compiled under bare file names, which are part of the symbols, and are the keys of the process-wide descriptor pool of Protocol Buffers.
- **Fix.** The build compiles copies under `tillerkv/`. The messages and their encoding are unchanged.
- **Test.** `test_program_may_have_a_schema_with_the_name_of_an_internal_one`.
- **Cost.** None at run time.
- **Related.** [A process with two of the libraries](second-client-library-aborted.md) aborted for a similar reason.
