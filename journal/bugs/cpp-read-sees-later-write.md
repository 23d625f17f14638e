# A C++ read returned a write that its transaction made after the call

Found by a model acting as tester (model-labelled).

- **Symptom.** A coroutine started two reads on the caller's thread, and swapped the two values. In 157 of 500 calls of `run`, and 11 of 500
  in a cached session, the commit duplicated one value and lost the other.
- **Cause.** The first read resumed the coroutine on the client's thread while the second was still posted. A third read started at once, and
  added the coroutine's write to the index of writes, from which the second read was then answered.
- **Fix.** A read or watch is posted if its transaction has a posted one. The same program then lost no value in two runs.
- **Test.** `ThreadTest.PostedReadDoesNotSeeLaterWrite`.
- **Cost.** Two atomic operations for each read. Not measured.
