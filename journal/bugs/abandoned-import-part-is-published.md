# A part of an abandoned import is published with a later attempt (open)

**Found by** a model acting as developer (model-labelled), by inspection, and reproduced on real processes.

**How it shows.** Part 0 of a job is staged, and the operator gives up without `--abort`. A later attempt with new files and the same `--job` runs part 1 first, which publishes it with the old part 0.
The new part 0 then fails with "is not empty". In the other order, it fails with "has begun with other input", and nothing is published.

**Cause.** The job name is all that joins the parts.

**Why no fix exists with the documented commands.** This is a proof, and no change was tried. The manual lets parts run in turn, on different machines, with any delay between them, and each command knows only its own files. Up to the publication, the commands above are
exactly those of one valid import of the old part 0 and the new part 1, which must be published. Any rule that refuses the one refuses the other: an expiry ends slow imports, and equal `snapshot_version`s
exclude parts that were scanned separately. Only a new required argument could identify an attempt, and `--job` is already that argument. A rule that each attempt needs a new name cannot be enforced, since nothing marks the end of the first.

**Cost.** Nothing was changed. The operator must end an abandoned attempt with `--abort`, or use a new `--job`.

**Test.** `test_part_of_abandoned_attempt_is_not_published` is an expected failure.
