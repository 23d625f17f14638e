# An import that was published while the system rows were lost got no record

Found by a model acting as developer (model-labelled), by reading, and reproduced on real processes in two forms. It was never released.

The leader writes no system row before their refill. It then writes the records of the jobs that the topology still lists.

## After many later jobs

- **Symptom.** An import refilled its prefix, and 17 more divided the lost range. After `restore --lost-shards`, the first applied a second time.
- **Cause.** The refill has a job for each lost range, and the topology keeps 33 ended jobs.
- **Fix.** While the system rows are lost, it drops no job that needs a record.
- **Test.** `test_import_without_system_rows_is_recorded_after_many_later_jobs`.
- **Cost.** The topology grows by those jobs until the first job after the refill ends.

## At the refill's own version

- **Symptom.** A cluster that was restored at exactly that version applied the import again.
- **Cause.** The records are in the next batch.
- **Fix.** The leader's reply holds the missing records, and the refill adds them to its rows.
- **Test.** `test_copy_at_refill_of_system_rows_recognizes_earlier_import`.
- **Cost.** One more query for each lost range.
