"""Reports the outcome of the runs that an exception ended."""

from . import _cancellation
from ._run_record import UNKNOWN, Interruption


def get_interruption(exception: BaseException) -> Interruption | None:
    """Returns what became of the `run` that `exception` ended, or None if it ended no `run` that had started.

    `exception` is a CancelledError, a KeyboardInterrupt, or the TimeoutError of `asyncio.wait_for` or `timeout`. If it
    ended several runs with different outcomes, both fields are None: call this in the coroutine of each run instead.
    A run that the cancellation is certain to reach ends in this call. If the body of a `TaskGroup` delays the
    cancellation, the run continues, and both fields are None until it ends.
    """
    links = set(_cancellation.iterate_runs(_cancellation.find_exception_links(exception, is_caught=True)))
    _cancellation.mark_reported(exception)
    outcomes = {
        UNKNOWN if record.is_running and (record, True) not in links else record.end_run() for record, _ in links
    }
    if len(outcomes) > 1:
        return UNKNOWN
    return outcomes.pop() if outcomes else None
