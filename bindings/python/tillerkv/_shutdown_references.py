"""Keeps the references of the tasks that the end of `asyncio.run` cancels.

A cancelled task releases a transaction without having done its part. While its references are kept here, the proof
that nothing refers to the transaction fails, as it does without a shutdown.
"""

import asyncio
import contextvars
import gc
import inspect
import traceback
import weakref
from typing import Any

from ._reachability import _list_await_chain

_references_by_loop: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, dict[Any, list[object]]]
_references_by_loop = weakref.WeakKeyDictionary()


def retain_references(loop: asyncio.AbstractEventLoop, tasks: set[Any], callers: set[Any]) -> None:
    """Call this before a cancelled task resumes. It lasts until `callers`, which may yet commit, have ended."""
    if not callers:
        return
    references: dict[Any, list[object]] = {task: gc.get_referents(task, *_list_await_chain(task)) for task in tasks}
    references[None] = []  # Only the end of the last caller empties it.
    _references_by_loop[loop] = references

    def remove_caller(task: Any) -> None:
        callers.discard(task)
        if not callers:
            references.clear()

    for task in callers:
        task.add_done_callback(remove_caller, context=contextvars.Context())


def release_references(task: "asyncio.Task[Any] | None") -> None:
    """For a `task` whose work the shutdown has not cut short."""
    if task is not None and (references := _references_by_loop.get(task.get_loop())):
        references.pop(task, None)


def create_deferred_cancellation() -> asyncio.CancelledError:
    """Keeps the variables of the callers, which the result ends before they have done their part."""
    if references := _references_by_loop.get(asyncio.get_running_loop()):
        for frame, _ in traceback.walk_stack(inspect.currentframe()):
            if frame.f_code.co_flags & (inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR):
                references[None].extend(frame.f_locals.values())
    return asyncio.CancelledError()
