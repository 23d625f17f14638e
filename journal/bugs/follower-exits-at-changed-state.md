# A follower exited when the archive or another follower changed during its step

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The follower exited with 2 after the writer had marked a log file of its backlog, and beside a second follower that had begun the next import.

**Cause.** It took every `invalid_argument` for a mistake of its command line. The reader and the importer also give it for a version or job that no longer exists.

**Fix.** After the first load and the check of the archive's ID, that error makes the follower read its position again, like any other.

**Test.** `test_follower_outlasts_log_file_that_is_marked_during_its_read`. The race of two followers has no test of its own.

**Cost.** A follower that can never replay a commit reports that every 10 s instead of exiting.
