"""Determines what an asyncio task waits for, and what waits for it. asyncio exposes both only in private attributes."""

import asyncio
import functools
import gc
from collections.abc import Collection, Iterator
from types import AsyncGeneratorType, CoroutineType, FrameType, FunctionType, GeneratorType, MethodType
from typing import Any

from . import _bytecode

# The attributes for the frame, and for the object that the frame awaits.
_FRAME_ATTRIBUTES: dict[type, tuple[str, str]] = {
    CoroutineType: ("cr_frame", "cr_await"),
    GeneratorType: ("gi_frame", "gi_yieldfrom"),
    AsyncGeneratorType: ("ag_frame", "ag_await"),
}


def iterate_await_chain(awaitable: object) -> Iterator[Any]:
    """Yields `awaitable` and what it awaits in turn, as far as these are coroutines or generators."""
    while True:
        if names := _FRAME_ATTRIBUTES.get(type(awaitable)):
            yield awaitable
            awaitable = getattr(awaitable, names[1])
        # Such as the result of `asend` or `__await__`.
        elif type(awaitable).__module__ == "builtins" and hasattr(type(awaitable), "send"):
            awaitable = next(iter(gc.get_referents(awaitable)), None)
        else:
            return


def get_frame(coroutine: object) -> FrameType | None:
    """`coroutine` is an element of an await chain. Returns None if it has finished."""
    frame: FrameType | None = getattr(coroutine, _FRAME_ATTRIBUTES[type(coroutine)][0])
    return frame


def iterate_frames(task: "asyncio.Task[Any]") -> Iterator[tuple[FrameType, list[Any]]]:
    """Yields each frame of `task` with its referents. The last one is the exception that it is handling, if any."""
    for coroutine in iterate_await_chain(task.get_coro()):
        referents = gc.get_referents(coroutine)
        if (frame := get_frame(coroutine)) is not None:
            yield frame, referents


def can_intercept_cancellation(task: Any) -> bool:
    """Returns False if a cancellation of `task` is certain to reach the exit of each of its task groups."""
    exits: tuple[object, ...] = (asyncio.TaskGroup.__aexit__, asyncio.Timeout.__aexit__)
    for frame, referents in iterate_frames(task):
        exit_count = sum(type(value) is MethodType and value.__func__ in exits for value in referents)
        if _bytecode.count_intercepting_handlers(frame.f_code, frame.f_lasti) > exit_count:
            return True
    return type(task._fut_waiter) is not asyncio.Future


def find_ancestors(task: "asyncio.Task[Any]") -> Collection[Any]:
    """Returns `task`, and each future or `TaskGroup` whose cancellation would reach it, in breadth-first order."""
    ancestors: dict[int, Any] = {}  # A subclass of `TaskGroup` may be unhashable.
    candidates: list[Any] = [task]
    for candidate in candidates:
        if id(candidate) not in ancestors:
            ancestors[id(candidate)] = candidate
            candidates += iterate_parents(candidate)
    return ancestors.values()


def iterate_parents(child: object) -> Iterator[object]:
    if isinstance(child, asyncio.TaskGroup):
        yield getattr(child, "_parent_task")
    for callback, _ in getattr(child, "_callbacks", None) or ():
        yield from iterate_callback_owners(callback)


def iterate_callback_owners(callback: Any) -> Iterator[object]:
    """Yields the future or `TaskGroup` that waits through the done callback `callback`, if there is one."""
    if isinstance(owner := getattr(callback, "__self__", None), (asyncio.Task, asyncio.TaskGroup)):
        yield owner
    elif isinstance(callback, functools.partial) and _is_task_helper(callback.func):
        yield from filter(asyncio.isfuture, callback.args[:1])
    elif _is_task_helper(callback) and "outer" in (names := callback.__code__.co_freevars):
        if is_gather(outer := callback.__closure__[names.index("outer")].cell_contents):  # Excludes `shield`.
            yield outer


def is_gather(future: object) -> bool:
    return isinstance(future, getattr(asyncio.tasks, "_GatheringFuture"))


def _is_task_helper(function: object) -> bool:
    return isinstance(function, FunctionType) and function.__module__ == "asyncio.tasks"
