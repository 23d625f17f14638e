# An application with its own `common.proto` could not use the C or C++ client

Found by a model acting as tester (model-labelled).

- **Symptom.** The C++ client failed to link, with a duplicate symbol. A C program aborted before `main`, with "File already exists in database".
- **Cause.** The schemas were compiled under bare file names, which are part of the symbols, and are the keys of the process-wide descriptor pool of Protocol Buffers.
- **Fix.** The build compiles copies under `tillerkv/`. The messages and their encoding are unchanged.
- **Test.** `test_program_may_have_a_schema_with_the_name_of_an_internal_one`.
- **Cost.** None at run time.
- **Open.** `libtillerkv.so` and the Python package each register the schemas, so a process with both aborts. The lite runtime has no pool, but was not tried.
  `test_process_may_load_the_library_and_the_python_package` is an expected failure.
