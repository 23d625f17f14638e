# A forked child with TLS could never connect

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** Threads of the parent opened and closed TLS databases while it forked. Between 0.1% and 1% of the children got `unavailable` from a healthy cluster.

**Cause.** The child inherited OpenSSL's registry of threads in the locked state. The lock that delays `fork` covered only handshakes and the loading of credentials, but a thread's first call and its exit take that lock too. Freeing an object takes another global one.

**Fix.** `OpenSslLock` also covers those three. Records are still encrypted outside it.

**Tests.** `OpenSslLockTest`. It shows that each of them waits for the lock; the race itself showed only on real processes.

**Cost.** A `fork` also waits for the first OpenSSL call of a thread, its exit, and the freeing of objects. Not measured.
