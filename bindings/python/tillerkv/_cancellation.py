"""Links an asyncio `run` to the tasks, `gather` futures and task groups that wait for it.

`wait_for`, `gather` and `TaskGroup` cancel their children, and raise a CancelledError that has no link to those of the
children, possibly before these have ended. So a run registers with its ancestors when it starts. asyncio exposes a
future's parents only through its done callbacks, so this module reads private attributes.
"""

import asyncio
import contextvars
import functools
import gc
import itertools
import weakref
from collections.abc import Iterable, Iterator
from types import CoroutineType, FrameType, FunctionType
from typing import Any

from ._run_record import RECORDS_ATTRIBUTE, RunRecord, get_records

# The exceptions and futures that an exception, a cancel message or a `TaskGroup` stands for.
_SOURCES_ATTRIBUTE = "_tillerkv_sources"
_SOURCE_VARIABLES = {
    asyncio.wait_for.__code__: "fut",
    asyncio.TaskGroup.__aexit__.__code__: "self",
    asyncio.Timeout.__aexit__.__code__: "exc_val",
}


class TaskRunRecord(RunRecord):
    """Is among the records of its task's ancestors while it runs, and afterwards of those whose cancellation it met."""

    def __init__(self) -> None:
        self._task = asyncio.current_task()
        self._ancestors: set[Any] = set()

    def register_run(self) -> None:
        """A repetition adds the ancestors that have started to wait since."""
        if self._task is None:
            return
        for ancestor in find_ancestors(self._task):
            self._ancestors.add(ancestor)
            get_records(ancestor).add(self)
            if isinstance(ancestor, asyncio.Task):
                if ancestor is not self._task:
                    _install_done_callback(ancestor)
            elif _is_gather(ancestor):
                if not isinstance(ancestor.set_exception, functools.partial):
                    ancestor.set_exception = functools.partial(_set_gather_exception, weakref.ref(ancestor))
                if ancestor._cancel_requested and ancestor._exception is not None:
                    get_records(ancestor._exception).add(self)

    def record_interruption(self, exception: BaseException) -> None:
        super().record_interruption(exception)
        self.register_run()
        if self._task is not None:
            _install_done_callback(self._task)

    def unregister_run(self) -> None:
        for ancestor in self._ancestors:
            if not _is_ending(ancestor):
                get_records(ancestor).discard(self)
        self._task = None
        self._ancestors.clear()

    def refresh_ancestors(self) -> None:
        while self._ancestors:
            get_records(self._ancestors.pop()).discard(self)
        self.register_run()


class _CancelMessage(str):
    """asyncio passes the message of a task to each CancelledError that it creates for that task."""


def get_linked_sources(exception: BaseException) -> Iterable[object]:
    message = exception.args[0] if exception.args and isinstance(exception.args[0], _CancelMessage) else None
    return [*getattr(exception, _SOURCES_ATTRIBUTE, ()), *getattr(message, _SOURCES_ATTRIBUTE, ())]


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


def find_ancestors(task: "asyncio.Task[Any]") -> set[Any]:
    """Returns `task`, and each future or `TaskGroup` whose cancellation would reach it."""
    ancestors: set[Any] = set()
    candidates: list[Any] = [task]
    for candidate in candidates:
        if candidate not in ancestors:
            ancestors.add(candidate)
            candidates += _iterate_parents(candidate)
    return ancestors


def _iterate_parents(child: Any) -> Iterator[object]:
    if isinstance(child, asyncio.TaskGroup):
        yield getattr(child, "_parent_task")
    for callback, _ in getattr(child, "_callbacks", None) or ():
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
        get_records(exception).update(get_records(future))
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
    callbacks = [(_link_exception, contextvars.Context()), *callbacks]
    for callback, _ in callbacks:
        future.remove_done_callback(callback)
    for callback, context in callbacks:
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
