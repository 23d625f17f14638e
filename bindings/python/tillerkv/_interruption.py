"""Finds the runs that an exception ended, and reports their outcome."""

import asyncio
import traceback
from collections.abc import Iterator

from . import _cancellation
from ._run_record import RECORDS_ATTRIBUTE, Interruption, RunRecord


def get_interruption(exception: BaseException) -> Interruption | None:
    """Returns what became of the `run` that `exception` ended, or None if it ended no `run` that had started.

    `exception` is a CancelledError, a KeyboardInterrupt, or the TimeoutError of `asyncio.wait_for` or `timeout`. If it
    ended several runs with different outcomes, both fields are None: call this in the coroutine of each run instead.
    A run that the cancellation has yet to reach ends in this call.
    """
    outcomes = {record.end_run() for record in _find_records(exception)}
    if len(outcomes) > 1:
        return Interruption(None, None)
    return outcomes.pop() if outcomes else None


def _find_records(exception: BaseException) -> set[RunRecord]:
    records: set[RunRecord] = set()
    owners: list[object] = [exception]
    visited_ids = set()
    for owner in owners:
        if id(owner) not in visited_ids:
            visited_ids.add(id(owner))
            records.update(getattr(owner, RECORDS_ATTRIBUTE, ()))
            if isinstance(owner, RunRecord):
                records.add(owner)
            elif isinstance(owner, BaseException):
                owners += _iterate_sources(owner)
            else:
                owners += _cancellation.iterate_children(owner)
    return records


def _iterate_sources(exception: BaseException) -> Iterator[object]:
    """Yields the exceptions that `exception` replaces, and the futures, task groups and runs whose wait it ended."""
    for frame, _ in traceback.walk_tb(exception.__traceback__):
        yield _cancellation.get_frame_source(frame)
        # A signal handler can raise inside the `except` clause that would record the interruption.
        if frame.f_globals.get("__package__") == __package__:
            yield from (value for value in frame.f_locals.values() if issubclass(type(value), RunRecord))
    # `timeout`, `wait_for` and `asyncio.run` convert a cancellation, and a second one replaces it.
    if isinstance(exception, (TimeoutError, KeyboardInterrupt, asyncio.CancelledError)):
        if isinstance(exception.__context__, asyncio.CancelledError) and not hasattr(exception, RECORDS_ATTRIBUTE):
            yield exception.__context__
    yield from _cancellation.get_linked_sources(exception)
