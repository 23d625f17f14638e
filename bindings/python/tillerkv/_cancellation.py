"""Passes the outcome of a cancelled `run` to the tasks whose cancellation reached it through a child task.

`wait_for`, `gather` and `TaskGroup` cancel their children, and raise a CancelledError that has no link to those of the
children. asyncio exposes a future's parents only through its done callbacks, so this module reads private attributes.
"""

import asyncio
import functools
import gc
from collections.abc import Iterator
from types import CoroutineType, FunctionType
from typing import Any

from ._interruption import Interruption, get_records, set_records

_PARENT_CODES = (asyncio.wait_for.__code__, asyncio.TaskGroup.__aexit__.__code__)


class _GatherExceptionSetter:
    """Replaces `set_exception` of the future of a `gather`, which passes on the exception of only one child."""

    def __init__(self, future: "asyncio.Future[Any]") -> None:
        self._future = future
        self.records: list[Interruption] = []

    def __call__(self, exception: BaseException) -> None:
        if isinstance(exception, asyncio.CancelledError):
            # The child's exception keeps the record of the child.
            child_exception, exception = exception, asyncio.CancelledError(*exception.args)
            exception.__cause__ = child_exception
            set_records(exception, self.records)
        asyncio.Future.set_exception(self._future, exception)


def notify_cancelled_parents(interruption: Interruption) -> None:
    """Adds `interruption` to the exception of each ancestor of the current task that is being cancelled."""
    futures: list[Any] = [asyncio.current_task()]
    for future in futures:
        for parent in _iterate_parents(future):
            if parent not in futures and _add_record(parent, interruption):
                futures.append(parent)


def _iterate_parents(future: object) -> Iterator["asyncio.Future[Any]"]:
    for callback, _ in getattr(future, "_callbacks", None) or ():
        parent = getattr(callback, "__self__", None)
        if isinstance(parent, asyncio.TaskGroup):
            parent = getattr(parent, "_parent_task")
        elif isinstance(callback, functools.partial) and _is_task_helper(callback.func):
            parent = callback.args[0] if callback.args else None
        elif _is_task_helper(callback) and "outer" in callback.__code__.co_freevars:
            parent = callback.__closure__[callback.__code__.co_freevars.index("outer")].cell_contents
        if isinstance(parent, asyncio.Future):
            yield parent


def _is_task_helper(function: object) -> bool:
    return isinstance(function, FunctionType) and function.__module__ == "asyncio.tasks"


def _add_record(parent: "asyncio.Future[Any]", interruption: Interruption) -> bool:
    """Returns False if `parent` is a task or a `gather` that is not being cancelled."""
    if isinstance(parent, asyncio.Task):
        if not parent.cancelling():
            return False
        for exception in _find_pending_cancellations(parent.get_coro()):
            get_records(exception).append(interruption)
    elif hasattr(parent, "_cancel_requested"):
        if not getattr(parent, "_cancel_requested"):
            return False
        if not parent.done():
            if not isinstance(getattr(parent, "set_exception"), _GatherExceptionSetter):
                setattr(parent, "set_exception", _GatherExceptionSetter(parent))
            getattr(parent, "set_exception").records.append(interruption)
        elif isinstance(exception := getattr(parent, "_exception"), asyncio.CancelledError):
            get_records(exception).append(interruption)
    return True


def _find_pending_cancellations(coroutine: object) -> set[asyncio.CancelledError]:
    """Returns the exceptions that a `wait_for` or `TaskGroup` under `coroutine` raises once its children have ended."""
    exceptions: set[asyncio.CancelledError] = set()
    while isinstance(coroutine, CoroutineType):
        if coroutine.cr_code in _PARENT_CODES:
            exceptions.update(value for value in gc.get_referents(coroutine) if type(value) is asyncio.CancelledError)
        coroutine = coroutine.cr_await
    return exceptions
