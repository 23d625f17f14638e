# A writer began a new archive in an unmounted target

- **Symptom.** A writer that started before its volume was mounted created an archive on the machine's own disk, and reported `ready`. The real archive fell behind without an alert.
- **Cause.** An empty directory was taken as proof that no archive exists.
- **Fix.** From cluster version 5 on, the topology lists a hash of each location that a writer has used. A writer that finds such a location empty waits, unless it has `--new-archive`.
  Requiring that option for every new archive was rejected, because it would break all existing commands.
- **Tests.** `test_restarted_writer_waits_for_an_unmounted_target`.
- **Limits.** The location is the absolute path, so the same volume under another path counts as new. The topology keeps the last 64.
