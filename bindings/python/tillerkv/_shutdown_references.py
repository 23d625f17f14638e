"""Keeps the references of the tasks that the end of `asyncio.run` cancels.

A cancelled task releases a transaction without having done its part. While its references are kept here, the proof
that nothing refers to the transaction fails, as it does without a shutdown.
"""

import asyncio
import contextvars
import gc
import weakref
from collections.abc import Iterable
from typing import Any

from ._reachability import _list_await_chain

_references_by_loop: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, dict[Any, list[object]]]
_references_by_loop = weakref.WeakKeyDictionary()


def retain_references(loop: asyncio.AbstractEventLoop, tasks: Iterable[Any], callers: set[Any]) -> None:
    """Call this before a cancelled task resumes. It lasts until `callers`, which may yet commit, have ended."""
    if not callers:
        return
    references: dict[Any, list[object]] = {task: gc.get_referents(task, *_list_await_chain(task)) for task in tasks}
    _references_by_loop[loop] = references

    def remove_caller(task: Any) -> None:
        callers.discard(task)
        if not callers:
            references.clear()

    for task in callers:
        task.add_done_callback(remove_caller, context=contextvars.Context())


def list_references(tasks: Iterable[Any]) -> list[object]:
    """Returns the retained list of each of `tasks`, for a proof that does not count them."""
    references = _references_by_loop.get(asyncio.get_running_loop(), {})
    return [references[task] for task in tasks if task in references]
