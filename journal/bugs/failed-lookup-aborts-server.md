# One failed file lookup aborted a table server

Found by a model acting as tester (model-labelled).

- **Symptom.** SIGABRT when `access` failed with EUCLEAN, EBADMSG or ESTALE during a checkpoint.
- **Cause.** Debian's RocksDB asserts that a lookup fails only with a few error numbers. It also takes EACCES and others for an
  absent file.
- **Fix.** The store's file system has its own `FileExists`, for which only ENOENT means absent.
- **Test.** `SingleFaultTest.KeepsEveryRow` with `access_EUCLEAN` and `access_ESTALE`.
- **Cost.** None known. Not measured.
