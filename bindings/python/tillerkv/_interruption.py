"""Finds the runs that an exception ended, and reports their outcome."""

import asyncio
import traceback
from collections.abc import Iterable, Iterator

from . import _cancellation
from ._run_record import RECORDS_ATTRIBUTE, Interruption, RunRecord


def get_interruption(exception: BaseException) -> Interruption | None:
    """Returns what became of the `run` that `exception` ended, or None if it ended no `run` that had started.

    `exception` is a CancelledError, a KeyboardInterrupt, or the TimeoutError of `asyncio.wait_for` or `timeout`. If it
    ended several runs with different outcomes, both fields are None: call this in the coroutine of each run instead.
    A run that the cancellation has yet to reach ends in this call.
    """
    records = _find_records(exception)
    # A run that started after a cancellation counts only if `exception` reaches it without the cancelled ancestors.
    exclusions = {
        record: ancestors
        for record in records
        if isinstance(record, _cancellation.TaskRunRecord) and (ancestors := record.get_excluded_ancestors())
    }
    if exclusions:
        records -= exclusions.keys() - _find_records(exception, set().union(*exclusions.values()))
    outcomes = {record.end_run() for record in records}
    if len(outcomes) > 1:
        return Interruption(None, None)
    return outcomes.pop() if outcomes else None


def _find_records(exception: BaseException, excluded_owners: Iterable[object] = ()) -> set[RunRecord]:
    records: set[RunRecord] = set()
    owners: list[object] = [exception]
    visited_ids = set(map(id, excluded_owners))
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
    frame_source = None
    for frame, _ in traceback.walk_tb(exception.__traceback__):
        yield (frame_source := _cancellation.get_frame_source(frame))
        # A signal handler can raise inside the `except` clause that would record the interruption.
        if frame.f_globals.get("__package__") == __package__:
            yield from (value for value in frame.f_locals.values() if issubclass(type(value), RunRecord))
    # These types convert a cancellation. If `timeout` or `wait_for` raised, `__context__` may be an earlier one.
    if isinstance(exception, (TimeoutError, KeyboardInterrupt)) and not hasattr(exception, RECORDS_ATTRIBUTE):
        cause = exception.__cause__ if frame_source else exception.__context__
        if isinstance(cause, asyncio.CancelledError):
            yield cause
    yield from _cancellation.get_linked_sources(exception)
