# Braced options inside `co_await` corrupted the heap with g++ 12

Found by a model acting as tester (model-labelled).

- **Symptom.** `co_await db.open_session(id, {.cache_ranges = ranges})` and `co_await reader.watch(key, {.stop_token = token})`
  crashed or hung.
- **Cause.** A trace of constructors shows that g++ 12 builds each member outside the aggregate, copies its bytes in, and
  destroys both.
- **Fix.** The two members are `OptionMember`s, which derive from their earlier types. Each remembers the address at which it
  was constructed, and a copy of its bytes releases nothing. Deleting the rvalue overloads would have broken correct programs
  that use `wait`.
- **Test.** `tests/deployment/test_cpp_toolchains.py`.
- **Cost.** A move of the options copies them. g++ 12 itself still rejects a literal list of ranges inside `co_await`.
