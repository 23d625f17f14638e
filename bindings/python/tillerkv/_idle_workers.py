"""Finds the coroutines that wait for an item of an `asyncio.Queue`, and the instructions at which each can resume."""

import asyncio
import contextlib
import gc
import inspect
from collections.abc import Iterable, Iterator
from types import BuiltinMethodType, CoroutineType, FrameType, MethodType
from typing import Any, NamedTuple

from . import _bytecode, _task_graph

_QUEUE_GET_CODE = asyncio.Queue.get.__code__
_WAIT_FOR_CODE = asyncio.wait_for.__code__


class _QueueWait(NamedTuple):
    # The offset of the `await`, and those of the handlers that its timeout reaches.
    resume_offsets: list[int]
    can_raise_timeout: bool


def iterate_resume_offsets(work: Iterable[Any]) -> Iterator[tuple[Any, list[int]]]:
    """Yields each element of `work`, and what it awaits, once. The offsets are empty unless it waits for a queue."""
    waits: dict[int, _QueueWait | None] = {}
    for root in work:
        wait, chain = None, []
        for element in _iterate_wait_chain(root):
            if id(element) in waits:
                wait = waits[id(element)]
                break
            waits[id(element)] = None
            chain.append(element)
        for element in reversed(chain):
            if _has_code(element, _QUEUE_GET_CODE):
                wait = _QueueWait([], can_raise_timeout=False)
            # The task refers to no `Queue.get` before its first step, or after the timeout has cancelled it.
            elif (task := _find_awaited_task(element)) and (wait or task.cancelled() or _is_unstarted(task)):
                wait = _QueueWait([], can_raise_timeout=True)
            elif wait and (frame := _task_graph.get_frame(element)):
                wait = _propagate_timeout(frame, _list_context_managers(element), wait.can_raise_timeout)
            waits[id(element)] = wait
            yield element, wait.resume_offsets if wait else []


def _iterate_wait_chain(work: Any) -> Iterator[Any]:
    """Like `iterate_await_chain`, but continues from `wait_for` to its task."""
    if type(work) is not CoroutineType:
        yield work
    while type(work) is CoroutineType:
        for work in _task_graph.iterate_await_chain(work):
            yield work
            if task := _find_awaited_task(work):  # After its timeout, `wait_for` awaits a helper coroutine.
                break
        work = task and task.get_coro()


def _has_code(work: Any, code: object) -> bool:
    return type(work) is CoroutineType and work.cr_code is code


def _is_unstarted(task: "asyncio.Task[Any]") -> bool:
    coroutine: object = task.get_coro()
    return type(coroutine) is CoroutineType and inspect.getcoroutinestate(coroutine) == inspect.CORO_CREATED


def _find_awaited_task(work: object) -> "asyncio.Task[Any] | None":
    """Returns None unless `work` is a coroutine of `wait_for` that has a task."""
    referents = gc.get_referents(work) if _has_code(work, _WAIT_FOR_CODE) else []
    return next((task for task in referents if issubclass(type(task), asyncio.Task)), None)


def _list_context_managers(coroutine: object) -> list[Any]:
    """The stack of a frame, which follows its variables, has the exit method of each open `with` block."""
    methods = [value for value in gc.get_referents(coroutine) if type(value) in (MethodType, BuiltinMethodType)]
    return [method.__self__ for method in methods if getattr(method, "__name__", "") in ("__exit__", "__aexit__")]


def _propagate_timeout(frame: FrameType, managers: list[Any], is_raised: bool) -> _QueueWait:
    """`is_raised` is whether the `await` of `frame` can raise TimeoutError. Of `managers`, only `suppress` ends it."""
    code, offsets = frame.f_code, [frame.f_lasti]
    for handler in _bytecode.list_handlers(code, frame.f_lasti):
        if _bytecode.is_with_exit(code, handler):
            manager = managers.pop() if managers else None
            if type(manager) is asyncio.Timeout:
                is_raised = True
            elif is_raised and _suppresses_timeout(manager):
                offsets.append(_bytecode.find_suppression_offset(code, handler))
                is_raised = False
        elif is_raised and (clause := _bytecode.find_matching_clause(frame, handler, TimeoutError)):
            offsets.append(clause)
            is_raised = _bytecode.can_reraise(code, clause)
    return _QueueWait(offsets, is_raised)


def _suppresses_timeout(manager: Any) -> bool:
    return type(manager) is contextlib.suppress and issubclass(TimeoutError, getattr(manager, "_exceptions"))
