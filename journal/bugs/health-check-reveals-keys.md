# The unauthenticated readiness check printed user keys

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** While a shard had no readable replica, `/health/ready` printed its bounds.

**Cause.** It repeated the descriptions of `status`, which needs the admin role.

**Fix.** The endpoint omits everything between a description's first and last quotation mark. Every key in a message is quoted, so this also covers lost ranges, a store's errors and the summaries of older log members.

**Tests.** `DiagnosisTest.ReadinessNamesNoKey`.

**Cost.** The endpoint omits the quoted part of a description; `status` shows it. Not measured.
