# One connection took gigabytes at a node

**Found by** a model acting as tester (model-labelled).

**Symptom.** A frame of 20,000,000 empty ranges took 1.3 GiB, and validations with a large `admin` field took memory without a bound.

**Cause.** Counts were checked after parsing, and the queues counted only the fields that a request normally has.

**Fix.** `validate_client_frame` checks a client's frame before it is parsed: the number of fields, the number of unknown ones, and
that no singular field occurs twice, since an overwritten string keeps its capacity. The queues count the whole request, and
`admin` is refused in other kinds. One connection can take half of the node's validations, waiting reads and reads in flight.
Validations no longer delay the start of other clients' transactions.

For many connections together, see `incomplete-frames-exhaust-memory.md`.

**Tests.** `ClientFrameTest`, `ClientLimitsTest` and `RequestPermissionsTest.AdminFieldIsBoundedAndOnlyInAdminRequest`.

**Cost.** One pass over the field headers of each client frame; not measured.
