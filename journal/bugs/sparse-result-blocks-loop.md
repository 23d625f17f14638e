# A sparse result of a Node.js `run` blocked the event loop

Found by a model acting as tester (model-labelled).

- **Symptom.** An array with one element at index 50,000,000 cost over 1 s of CPU time.
- **Cause.** The check for generators visited every index.
- **Fix.** It visits the existing elements. That case then took 2 ms.
- **Test.** "run does not visit the absent indexes of a sparse result" in `runtime_test.mjs`.
- **Cost.** One shallow copy of an array result.
