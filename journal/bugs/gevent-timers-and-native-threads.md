# Under gevent, a waiting timer failed every commit, and native threads hung

Found by a model acting as tester (model-labelled). Only the second case is in 0.3.0.

- **Symptom.** Beside any waiting `threading.Timer`, each explicit commit raised `TypeError`. After a call from gevent's thread pool, calls hung beyond their timeouts.
- **Cause.** The check of timers read a private field of `threading.Event`, which gevent replaces. The process's completion thread was a greenlet of whichever native thread called first.
- **Fix.** The check asks gevent's event for its waiters. Only the main thread uses the shared scheduler. Another native thread waits on a descriptor of its own.
- **Test.** `tests/python/test_gevent.py`.
- **Cost.** On those other threads, each wait takes a descriptor, and `submit` returns only when its call has ended. Time was not measured.
