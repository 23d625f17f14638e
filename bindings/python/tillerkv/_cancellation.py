"""Links an asyncio `run` to the tasks, `gather` futures and task groups that wait for it.

`wait_for`, `gather` and `TaskGroup` cancel their children, and raise a CancelledError that has no link to those of the
children, possibly before these have ended. So a run registers with its ancestors when it starts. asyncio exposes a
future's parents only through its done callbacks, so this module reads private attributes.

A run belongs only to a cancellation that was requested while it was running, and to none once it has returned.
"""

import asyncio
import contextvars
import functools
import gc
import itertools
import weakref
from collections.abc import Collection, Container, Iterable, Iterator
from types import CoroutineType, FrameType, FunctionType
from typing import Any

from ._run_record import RECORDS_ATTRIBUTE, RunRecord, get_records

# The exceptions and futures that an exception, a cancel message or a `TaskGroup` stands for.
_SOURCES_ATTRIBUTE = "_tillerkv_sources"
# The record set of the cancelled `gather` that raised an exception.
_GATHER_RECORDS_ATTRIBUTE = "_tillerkv_gather_records"
# Bounds the cost of a run whose caller is awaited by many tasks.
_MAX_ANCESTOR_COUNT = 64
_SOURCE_VARIABLES = {
    asyncio.wait_for.__code__: "fut",
    asyncio.TaskGroup.__aexit__.__code__: "self",
    asyncio.Timeout.__aexit__.__code__: "exc_val",
}


class TaskRunRecord(RunRecord):
    """Is among the records of its task's ancestors while it runs, and then of those whose cancellation ended it."""

    def __init__(self) -> None:
        self._task = asyncio.current_task()
        self._ancestors: set[Any] = set()
        self._initial_cancel_counts: dict[weakref.ref[Any], int] | None = None

    def get_excluded_ancestors(self) -> set[Any]:
        """Returns the ancestors that were cancelled before the start of the run, and not since."""
        return {
            ancestor
            for reference, cancel_count in (self._initial_cancel_counts or {}).items()
            if (ancestor := reference()) is not None and _get_cancel_count(ancestor) <= cancel_count
        }

    def register_run(self) -> None:
        """A repetition adds the ancestors that have started to wait since."""
        if self._task is None:
            return
        ancestors = find_ancestors(self._task, _MAX_ANCESTOR_COUNT)
        if self._initial_cancel_counts is None:
            self._initial_cancel_counts = _count_delivered_cancellations(ancestors)
        if self._initial_cancel_counts:
            ancestors = find_ancestors(self._task, _MAX_ANCESTOR_COUNT, self.get_excluded_ancestors())
        for ancestor in ancestors:
            self._ancestors.add(ancestor)
            get_records(ancestor).add(self)
            if isinstance(ancestor, asyncio.Task):
                if ancestor is not self._task:
                    _install_done_callback(ancestor)
            elif _is_gather(ancestor):
                if not isinstance(ancestor.set_exception, functools.partial):
                    ancestor.set_exception = functools.partial(_set_gather_exception, weakref.ref(ancestor))
                if ancestor._cancel_requested and ancestor._exception is not None:
                    vars(ancestor._exception)[_GATHER_RECORDS_ATTRIBUTE] = get_records(ancestor)

    def record_interruption(self, exception: BaseException) -> None:
        super().record_interruption(exception)
        self.register_run()
        if self._task is not None:
            _install_done_callback(self._task)

    def unregister_run(self) -> None:
        is_interrupted = self.attempt is None
        for ancestor in self._ancestors:
            if not (is_interrupted and _is_ending(ancestor)):
                get_records(ancestor).discard(self)
        self._task = None
        self._ancestors.clear()

    def refresh_ancestors(self) -> None:
        while self._ancestors:
            get_records(self._ancestors.pop()).discard(self)
        self.register_run()


class _CancelMessage(str):
    """asyncio passes the message of a task to each CancelledError that it creates for that task."""


class _AnyCallback:
    """Makes `remove_done_callback` remove all callbacks in one pass."""

    def __eq__(self, other: object) -> bool:
        return True


def get_linked_sources(exception: BaseException) -> Iterable[object]:
    message = exception.args[0] if exception.args and isinstance(exception.args[0], _CancelMessage) else None
    records = getattr(exception, _GATHER_RECORDS_ATTRIBUTE, ())
    return [*records, *getattr(exception, _SOURCES_ATTRIBUTE, ()), *getattr(message, _SOURCES_ATTRIBUTE, ())]


def get_frame_source(frame: FrameType) -> object:
    """Returns the future of `wait_for`, the group of `TaskGroup`, or the exception that `timeout` converts."""
    name = _SOURCE_VARIABLES.get(frame.f_code)
    return name and frame.f_locals.get(name)


def iterate_children(parent: Any) -> Iterator[object]:
    """Yields the futures and task groups that a cancellation of `parent` reaches, and the exceptions in it."""
    if isinstance(parent, asyncio.TaskGroup):
        yield from (*getattr(parent, "_tasks"), *getattr(parent, _SOURCES_ATTRIBUTE, ()))
    elif _is_gather(parent):
        yield from parent._children if parent._cancel_requested or not parent.done() else ()
    elif isinstance(parent, asyncio.Task):
        yield getattr(parent, "_fut_waiter")
        yield from getattr(getattr(parent, "_cancel_message"), _SOURCES_ATTRIBUTE, ())
        if isinstance(exception := getattr(parent, "_exception"), TimeoutError):
            yield exception
        referents = gc.get_referents(parent) if parent.cancelled() else []
        coroutine: object = parent.get_coro()
        while isinstance(coroutine, CoroutineType) and coroutine.cr_frame:
            yield get_frame_source(coroutine.cr_frame)
            referents += gc.get_referents(coroutine)
            coroutine = coroutine.cr_await
        for value in referents:
            is_own_group = type(value) is asyncio.TaskGroup and getattr(value, "_parent_task") is parent
            if is_own_group or type(value) is asyncio.CancelledError:
                yield value


def find_ancestors(
    task: "asyncio.Task[Any]", max_count: int | None = None, excluded_ancestors: Container[Any] = ()
) -> Collection[Any]:
    """Returns `task`, and each future or `TaskGroup` whose cancellation would reach it, in breadth-first order."""
    ancestors: dict[Any, None] = {}
    candidates: list[Any] = [task]
    for candidate in candidates:
        if candidate not in ancestors and candidate not in excluded_ancestors and len(ancestors) != max_count:
            ancestors[candidate] = None
            candidates += _iterate_parents(candidate, max_count)
    return ancestors


def _count_delivered_cancellations(ancestors: Collection[Any]) -> dict[weakref.ref[Any], int]:
    """Returns the cancel count of each of `ancestors` whose cancellation no longer propagates to the current task."""
    if not any(map(_get_cancel_count, ancestors)):
        return {}
    return {
        weakref.ref(ancestor): _get_cancel_count(ancestor)
        for ancestor in itertools.takewhile(lambda ancestor: not _has_pending_cancellation(ancestor), ancestors)
        # After `uncancel`, only the parent shows that a task was cancelled.
        if _get_cancel_count(ancestor) or any(map(_is_ending, _iterate_parents(ancestor, _MAX_ANCESTOR_COUNT)))
    }


def _get_cancel_count(ancestor: object) -> int:
    return ancestor.cancelling() if isinstance(ancestor, asyncio.Task) else int(_is_ending(ancestor))


def _has_pending_cancellation(ancestor: object) -> bool:
    waiter = getattr(ancestor, "_fut_waiter", None)
    return bool(getattr(ancestor, "_must_cancel", False) or (waiter is not None and waiter.cancelled()))


def _iterate_parents(child: Any, max_count: int | None) -> Iterator[object]:
    if isinstance(child, asyncio.TaskGroup):
        yield getattr(child, "_parent_task")
    for callback, _ in (getattr(child, "_callbacks", None) or [])[:max_count]:
        if isinstance(owner := getattr(callback, "__self__", None), (asyncio.Task, asyncio.TaskGroup)):
            yield owner
        elif isinstance(callback, functools.partial) and _is_task_helper(callback.func):
            yield from filter(asyncio.isfuture, callback.args[:1])
        elif _is_task_helper(callback) and "outer" in (names := callback.__code__.co_freevars):
            if _is_gather(outer := callback.__closure__[names.index("outer")].cell_contents):  # Excludes `shield`.
                yield outer


def _is_task_helper(function: object) -> bool:
    return isinstance(function, FunctionType) and function.__module__ == "asyncio.tasks"


def _is_gather(future: object) -> bool:
    return hasattr(future, "_cancel_requested")


def _is_ending(ancestor: object) -> bool:
    if isinstance(ancestor, asyncio.Task):
        return ancestor.done()  # A cancelled task may continue, as after its own `asyncio.timeout`.
    return bool(getattr(ancestor, "_cancel_requested", False) or getattr(ancestor, "_aborting", False))


def _set_gather_exception(reference: weakref.ref[Any], exception: BaseException) -> None:
    """Replaces `set_exception` of the future of a `gather`, which passes on the exception of only one child."""
    future: Any = reference()
    if future._cancel_requested:
        if isinstance(exception, asyncio.CancelledError):
            # The child's exception keeps the records of the child.
            child_exception, exception = exception, asyncio.CancelledError(*exception.args)
            exception.__cause__ = child_exception
            setattr(exception, _SOURCES_ATTRIBUTE, [child_exception, *future._children])
        vars(exception)[_GATHER_RECORDS_ATTRIBUTE] = get_records(future)
    _install_done_callback(future)
    asyncio.Future.set_exception(future, exception)
    if not future._cancel_requested:
        # The other children continue, and the parents of `future` no longer wait for them.
        for record in list(getattr(future, RECORDS_ATTRIBUTE)):
            record.refresh_ancestors()


def _install_done_callback(future: Any) -> None:
    """Makes `_link_exception` the first done callback, because the others consume the exception of `future`."""
    callbacks = future._callbacks or ()
    if future.done() or (callbacks and callbacks[0][0] is _link_exception):
        return
    future.remove_done_callback(_AnyCallback())
    for callback, context in [(_link_exception, contextvars.Context()), *callbacks]:
        future.add_done_callback(callback, context=context)


def _link_exception(future: Any) -> None:
    """Links the CancelledError or TimeoutError of `future` to the exceptions with which asyncio will replace it."""
    exceptions: list[BaseException]
    if future.cancelled():
        exceptions = [value for value in gc.get_referents(future) if isinstance(value, asyncio.CancelledError)]
        _set_cancel_message(future, exceptions)
    elif isinstance(future._exception, TimeoutError):
        exceptions = [future._exception]
    else:
        return
    # The other done callbacks are next in the queue. Another thread may append to it, which would fail an iterator.
    handles = getattr(future.get_loop(), "_ready", ())
    for index in itertools.takewhile(lambda index: _has_argument(handles[index], future), range(len(handles))):
        parent: Any = getattr(handles[index]._callback, "__self__", None)
        if isinstance(parent, asyncio.TaskGroup) and _is_ending(parent):
            vars(parent).setdefault(_SOURCES_ATTRIBUTE, []).extend(exceptions)
        elif getattr(parent, "_must_cancel", False) and parent._cancel_message is None:
            _set_cancel_message(parent, exceptions)


def _has_argument(handle: Any, future: object) -> bool:
    return any(argument is future for argument in handle._args or ())


def _set_cancel_message(task: Any, exceptions: list[BaseException]) -> None:
    task._cancel_message = _CancelMessage()
    setattr(task._cancel_message, _SOURCES_ATTRIBUTE, exceptions)
