"""The state from which the outcome of one `run` is determined."""

from typing import NamedTuple

from . import _native
from ._common import CommitId
from ._errors import Error, OutcomeDiscardedError, SequenceReusedError, UnknownOutcomeError

RECORDS_ATTRIBUTE = "_tillerkv_run_records"


class Interruption(NamedTuple):
    """What became of a `run` that was cancelled or interrupted.

    `is_committed` is None if its commit was pending. Then pass `commit_id` to `get_outcome`, and acknowledge it.
    """

    is_committed: bool | None
    commit_id: CommitId | None


UNKNOWN = Interruption(None, None)
_NOT_COMMITTED = Interruption(False, None)


class RunRecord:
    # Any attempt of the run. None before its start, and once `_outcome` is final.
    attempt: _native.Transaction | None = None
    # The last call of the function raised, so the commit only validates its reads.
    has_failed = False
    # True while a task executes the run.
    is_running = False
    _outcome = _NOT_COMMITTED

    def end_run(self) -> Interruption:
        """Abandons the run unless it has ended, and returns its outcome. Needs no reply from a server."""
        if (attempt := self.attempt) is not None:
            attempt.abandon_run()
            try:
                attempt.wait_for_run_end().wait()
                self._outcome = Interruption(not self.has_failed, None)
            except (UnknownOutcomeError, OutcomeDiscardedError, SequenceReusedError) as error:
                self._outcome = Interruption(None, CommitId(error.client_id, error.sequence))
            except Error:  # This includes ClosedError: `close` ends a pending commit with UnknownOutcomeError.
                self._outcome = _NOT_COMMITTED
            self.attempt = None
        return self._outcome

    def record_interruption(self, exception: BaseException) -> None:
        self.end_run()
        get_records(exception).add(self)


def get_records(owner: object) -> set[RunRecord]:
    """Returns the mutable set of the runs that an exception ended, or that a task is executing."""
    records: set[RunRecord] | None = getattr(owner, RECORDS_ATTRIBUTE, None)
    if records is None:
        records = set()
        object.__setattr__(owner, RECORDS_ATTRIBUTE, records)  # An exception may be a frozen dataclass.
    return records
