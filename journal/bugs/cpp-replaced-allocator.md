# A C++ program with its own allocator crashed at its first connection

Found by a model acting as tester (model-labelled).

- **Symptom.** With a replaced `operator new`, or with AddressSanitizer, memory from `aligned_alloc` reached `operator delete`.
- **Cause.** Asio uses `aligned_alloc` only in files that include a libstdc++ header before it. Our files differed, and shared
  its memory cache.
- **Fix.** The runtime is compiled with `ASIO_DISABLE_STD_ALIGNED_ALLOC`, and with Asio in a namespace of its own, so that a
  program's Asio cannot cause the same mismatch.
- **Test.** `tests/deployment/test_cpp_toolchains.py`.
- **Cost.** None.
