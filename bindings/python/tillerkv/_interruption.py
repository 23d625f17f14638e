"""Derives the outcome of a `run` from the exception that ended it, for callers without a `RunRecord`."""

import asyncio
import atexit
import contextlib
import logging
import os
import sys
import threading
import traceback
from types import CodeType, FrameType
from typing import NamedTuple

from . import _native
from ._call_group import set_failure_exit_status
from ._common import CommitId
from ._errors import Error
from ._run_record import RunRecord, attach_record

_ATTRIBUTE = "_tillerkv_interruption"


class Interruption(NamedTuple):
    """What became of an interrupted `run`. Both fields are None if that is unknown.

    If only `is_committed` is None, the commit was pending: pass `commit_id` to `get_outcome`, and acknowledge it.
    """

    is_committed: bool | None
    commit_id: CommitId | None


_UNKNOWN = Interruption(None, None)


class ActiveRun:
    """One call of `run`, from its start until `finish_run`."""

    _active_runs: set["ActiveRun"] = set()
    # Set by an interruption.
    outcome = _UNKNOWN
    caller_id = 0

    def __init__(self) -> None:
        self._active_runs.add(self)
        _sole_run[0] = self
        if len(self._active_runs) > 1:
            _sole_run[0] = None

    def finish_run(self) -> None:
        self._active_runs.discard(self)

    def interrupt_run(self, attempt: _native.Transaction | None, exception: BaseException) -> None:
        """Abandons the run unless it has ended, and stores its outcome in `exception`. Needs no reply of a server."""
        record = RunRecord()
        if attempt is not None:
            attempt.abandon_run()
            with contextlib.suppress(Error):
                attempt.wait_for_run_end().wait()
            attach_record(record, attempt)
        self.outcome = Interruption(record.is_committed, None if record.is_committed else record.commit_id)
        self.caller_id = _get_caller_id()
        if getattr(exception, _ATTRIBUTE, self).outcome != self.outcome:
            self.outcome = _UNKNOWN
        object.__setattr__(exception, _ATTRIBUTE, self)  # An exception may be a frozen dataclass.

    def report_failure(self, error: BaseException, has_record: bool) -> None:
        """Logs a run that has ended with `error` during a shutdown, unless it has committed.

        Without a record, its caller sees only a cancellation, so the exit status reports the failure too.
        """
        if not self.outcome.is_committed:
            logging.getLogger("tillerkv").error(
                "a call of run failed during the shutdown of its event loop: %s", self.outcome, exc_info=error
            )
            if not has_record and not isinstance(error, SystemExit):
                set_failure_exit_status()


# The run that started last, unless another was active at that time.
_sole_run: list[ActiveRun | None] = [None]


os.register_at_fork(after_in_child=ActiveRun._active_runs.clear)


@atexit.register
def _report_active_runs() -> None:
    """Their functions need an event loop that has stopped, or a daemon thread, for which an exit does not wait."""
    if run_count := len(ActiveRun._active_runs):
        logging.getLogger("tillerkv").error("the exit left %d calls of run unfinished; wait for them first", run_count)


def report_commit_failure(error: Exception) -> None:
    """For a commit that has failed during a shutdown, whose caller sees only a cancellation."""
    logging.getLogger("tillerkv").error("a commit failed during the shutdown of its event loop", exc_info=error)
    set_failure_exit_status()


def is_runner_closing() -> bool:
    """True while the end of `asyncio.run` waits for the tasks that it has cancelled."""
    return _find_closing_frame() is not None


def find_closing_runner() -> asyncio.Runner | None:
    frame = _find_closing_frame()
    return frame.f_locals["self"] if frame else None


def _find_closing_frame() -> FrameType | None:
    frame = sys._getframe(1)
    while frame.f_code is not asyncio.Runner.close.__code__:
        if frame.f_back is None:
            return None
        frame = frame.f_back
    return frame


def _get_caller_id() -> int:
    try:
        return id(asyncio.current_task())
    except RuntimeError:
        return threading.get_ident()


def _list_codes(exception: BaseException) -> list[CodeType]:
    return [frame.f_code for frame, _ in traceback.walk_tb(exception.__traceback__)]


def get_interruption(exception: BaseException) -> Interruption:
    """Returns what became of the `run` that raised `exception` or its `__cause__`, or else "unknown".

    Prefer the `record` parameter of `run`, which always has the answer. One cancellation can end several runs and keep
    the exception of any of them. So the answer is also "unknown" if another run overlapped or followed this one, and
    `exception` has left its task or passed through a task group.
    """
    source = exception if hasattr(exception, _ATTRIBUTE) else exception.__cause__
    # The first releases of Python 3.11 set no cause.
    if source is None and _list_codes(exception)[-1:] == [asyncio.Timeout.__aexit__.__code__]:
        source = exception.__context__
    run: ActiveRun | None = getattr(source, _ATTRIBUTE, None)
    if source is None or run is None:
        return _UNKNOWN
    # `source` may have replaced the interruption of an earlier run, as in a `finally` clause.
    if source.__context__ is not None and not isinstance(source.__context__, Error):
        return _UNKNOWN
    is_direct = run.caller_id == _get_caller_id() and all(code.co_name != "__aexit__" for code in _list_codes(source))
    return run.outcome if is_direct or run is _sole_run[0] else _UNKNOWN
