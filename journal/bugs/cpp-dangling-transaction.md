# A missing `co_await` in C++ wrote into another transaction

Found by a model acting as tester (model-labelled).

- **Symptom.** A helper with a `Transaction&` was not awaited. Its writes landed in another `run`, which duplicated gold, or the
  process crashed or hung.
- **Cause.** The reference named a variable of `run`'s own frame. The next attempt reused the variable, and the next `run`
  reused the freed frame.
- **Fix.** Each attempt has its own handle on the heap. Its reads keep it alive, and so does each coroutine that has it as an
  argument. A reference to the program's own copy of the handle is valid only as long as that copy.
- **Test.** `UnawaitedWorkTest.*CannotWrite*`.
- **Cost.** One allocation for each attempt, and up to two for each such coroutine. Not measured.
