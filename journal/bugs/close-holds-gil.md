# `Database.close` held the GIL

Found by a model acting as tester (model-labelled).

**Symptom.** During an outage, `close` stopped every other Python thread for 1 s.

**Cause.** The module called the blocking C++ `close` with the GIL.

**Fix.** It releases the GIL for that call.

**Test.** `tests/python/test_blocking.py`: `test_close_releases_the_gil`.

**Cost.** None.
