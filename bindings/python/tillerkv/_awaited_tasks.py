"""Finds the cancelled tasks that a function waits for after the library has deferred its own cancellation.

`asyncio.wait`, and `gather` with `return_exceptions`, return normally for such a task.
"""

import asyncio
import contextvars
import inspect
from collections.abc import Callable
from typing import Any

from ._forward_search import find_reachable_objects
from ._reachability import _list_await_chain


def watch_awaited_tasks(task: Any, is_running: Callable[[], bool], cancelled_tasks: set[Any]) -> None:
    """Extends `cancelled_tasks` at each wait of `task`, until `is_running` returns False."""

    def inspect_wait(_: object = None) -> None:
        if task.done() or not is_running():
            return
        waiter = task._fut_waiter
        coroutines = [value for value in _list_await_chain(task) if _is_asyncio_coroutine(value)]
        objects = [*find_reachable_objects(coroutines).values(), *getattr(waiter, "_children", ())]
        cancelled_tasks.update(value for value in objects if isinstance(value, asyncio.Task) and value.cancelling())
        cancelled_tasks.discard(task)
        # Either callback follows the next step of `task`.
        if waiter is None or waiter.done():
            task.get_loop().call_soon(inspect_wait, context=contextvars.Context())
        else:
            waiter.add_done_callback(inspect_wait, context=contextvars.Context())

    task.get_loop().call_soon(inspect_wait, context=contextvars.Context())


def _is_asyncio_coroutine(value: object) -> bool:
    frame = value.cr_frame if inspect.iscoroutine(value) else None
    return frame is not None and frame.f_globals is vars(asyncio.tasks)
