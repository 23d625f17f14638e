# A failed removal left files in the archive, and a removal could fail a read on NFS

**Found by** a model acting as tester (model-labelled), by reading. Unit tests confirmed both.

**How it showed.** After one failed removal, the other files of that merge or expiry stayed until the writer opened the archive again. A reader failed if a file that
the writer had just merged gave an input/output error, as ESTALE on NFS, instead of being absent.

**Cause.** The writer forgot the files once the manifest had unlisted them. The reader loaded the new manifest only after `corruption`.

**Fix.** The writer keeps such files in a list until their removal succeeds. The reader also loads the manifest after `io_error`.

**Tests.** `ArchiveFaultTest.FailedRemovalsAreRepeated`, `ArchiveFaultTest.ReadContinuesAfterAnIoErrorOfAMergedFile`.

**Cost.** None.
