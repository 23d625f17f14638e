# A cancelled Python `run` could commit without a report

Found by a model acting as tester (model-labelled).

**Symptom.** `asyncio.timeout` ended a `run` outside a cached session. Its commit landed, and `get_interruption` returned
None. In a cached session, the record was also lost if a task was cancelled around `wait_for`, and `gather` reported only its
first child.

**Cause.** Only cached sessions kept the result of a run. `wait_for`, `gather` and `TaskGroup` raise an exception that has no
link to those of all their children.

**Fix.** Every `run` records its outcome. `_cancellation.py` follows the done callbacks of the cancelled task to the
ancestors that are being cancelled, and adds the record to their exceptions. An exception that ended runs with different
outcomes reports unknown without an ID, because one value cannot describe them; the exception inside each coroutine keeps its
own record.

**Test.** `tests/python/test_interruption.py`, for a database, a session and a cached session, through ten combinations of
wrappers.

**Cost.** `_cancellation.py` reads private attributes of Python 3.11's asyncio. The outcome of a commit that is reported as
unknown stays stored until the caller acknowledges it.
