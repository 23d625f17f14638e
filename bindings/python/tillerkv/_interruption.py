"""Attaches the outcome of a cancelled or interrupted `run` to the exceptions that its callers receive."""

from typing import NamedTuple

from . import _native
from ._common import CommitId
from ._errors import ClosedError, Error, OutcomeDiscardedError, SequenceReusedError, UnknownOutcomeError

_RECORDS_ATTRIBUTE = "_tillerkv_interruptions"


class Interruption(NamedTuple):
    """What became of a `run` that was cancelled or interrupted.

    `is_committed` is None if its commit was pending. Then pass `commit_id` to `get_outcome`, and acknowledge it.
    """

    is_committed: bool | None
    commit_id: CommitId | None


NOT_COMMITTED = Interruption(False, None)


def get_run_outcome(attempt: _native.Transaction, run_end: "_native.Operation[None]", has_failed: bool) -> Interruption:
    """The run of `attempt` has been abandoned, so `run_end` needs no reply. `has_failed`: its function raised."""
    try:
        run_end.wait()
    except (UnknownOutcomeError, OutcomeDiscardedError, SequenceReusedError) as error:
        return Interruption(None, CommitId(error.client_id, error.sequence))
    except ClosedError:
        # This error does not prove that a submitted commit was rejected.
        commit_id = attempt.get_commit_id()
        return Interruption(None, CommitId(*commit_id)) if commit_id else NOT_COMMITTED
    except Error:
        return NOT_COMMITTED
    return Interruption(not has_failed, None)


def get_records(exception: BaseException) -> list[Interruption]:
    """Returns the mutable list of the outcomes of the runs that `exception` ended."""
    records: list[Interruption] = vars(exception).setdefault(_RECORDS_ATTRIBUTE, [])
    return records


def set_records(exception: BaseException, records: list[Interruption]) -> None:
    vars(exception)[_RECORDS_ATTRIBUTE] = records


def get_interruption(exception: BaseException) -> Interruption | None:
    """Returns what became of the `run` that `exception` ended, or None if it ended no `run` that had started.

    `exception` is a CancelledError, a KeyboardInterrupt, or the TimeoutError of `asyncio.wait_for` or `timeout`. If it
    ended several runs with different outcomes, both fields are None: call this in the coroutine of each run instead.
    """
    for candidate in (exception, exception.__context__ if isinstance(exception, TimeoutError) else None):
        records: set[Interruption] = set(getattr(candidate, _RECORDS_ATTRIBUTE, ()))
        if records:
            return records.pop() if len(records) == 1 else Interruption(None, None)
    return None
