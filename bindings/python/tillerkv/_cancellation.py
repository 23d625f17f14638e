"""Links the exception of an asyncio cancellation to its runs.

`gather`, `wait_for` and `TaskGroup` cancel their children, and raise an exception that has no link to those of the
children, possibly before these have ended. `install_hooks` wraps the private function with which each of them cancels.
Its exception then stands for the runs that were below it at that moment.
"""

import asyncio
import collections
import contextvars
import functools
import gc
import itertools
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FrameType, TracebackType
from typing import Any

from . import _bytecode, _loop_handles, _task_graph
from ._errors import UnknownOutcomeError
from ._run_record import RECORDS_ATTRIBUTE, UNKNOWN, RunRecord, get_records

# A run or forwarder, and whether the cancellation is certain to reach it.
_Link = tuple["RunRecord | _Forwarder", bool]

_LINKS_ATTRIBUTE = "_tillerkv_links"
_FORWARDER_ATTRIBUTE = "_tillerkv_forwarder"
_GROUPS_ATTRIBUTE = "_tillerkv_task_groups"
_CALLBACK_ATTRIBUTE = "_tillerkv_has_done_callback"
_LEAKED_COUNT_ATTRIBUTE = "_tillerkv_leaked_cancel_count"
# For each frame that handles an exception, the exceptions that its task was handling inside that handler.
_NESTED_ATTRIBUTE = "_tillerkv_nested_interruption"
_REPORTED_ATTRIBUTE = "_tillerkv_is_reported"
_INTERRUPTION_TYPES = (asyncio.CancelledError, TimeoutError, KeyboardInterrupt, UnknownOutcomeError)
_WAIT_FOR_CODE = asyncio.wait_for.__code__
_GROUP_EXIT_CODE = asyncio.TaskGroup.__aexit__.__code__
_TIMEOUT_EXIT_CODE = asyncio.Timeout.__aexit__.__code__


class TaskRunRecord(RunRecord):
    """Is among the records of its task while it runs."""

    def register_run(self) -> None:
        if task := asyncio.current_task():
            self._task_records = get_records(task)
            self.is_running = True
            self._task_records.add(self)

    def record_interruption(self, exception: BaseException) -> None:
        super().record_interruption(exception)
        _install_done_callbacks([asyncio.current_task()])
        _schedule_handler_inspection([asyncio.current_task()])

    def unregister_run(self) -> None:
        if self.is_running:
            self.is_running = False
            self._task_records.discard(self)
            del self._task_records


class _AmbiguousRecord(RunRecord):
    """Stands for the runs of an exception that another one may or may not have replaced."""

    _outcome = UNKNOWN


class _Forwarder:
    """A `wait_for` or `TaskGroup`, which passes a cancellation on to its children only when its task resumes."""

    # Counts the repeated cancellations of all forwarders. Only these add links to one that has forwarded.
    _repetition_count = 0

    def __init__(self, owner: object) -> None:
        self._owner = weakref.ref(owner)  # The future of `wait_for`, or the group.
        self.links: set[_Link] = set()
        self.has_forwarded = False
        self._repetition_count_when_empty: int | None = None
        # The waiting `wait_for` calls, outermost first, each of whose tasks only awaits the next. They share the deque.
        self._chain: collections.deque[_Forwarder] | None = None

    def list_children(self) -> list[object]:
        owner: Any = self._owner()
        return [*owner._tasks, *(owner._errors or ())] if issubclass(type(owner), asyncio.TaskGroup) else [owner]

    def find_chain_end(self) -> "_Forwarder":
        """Returns the innermost forwarder of `_chain`, whose children have the same runs. Visits each task once."""
        # A task of the chain resumes only for `record_cancellation`, or after all those below it have ended.
        while (chain := self._chain) and not chain[-1]._is_waiting():
            chain.pop()._chain = None
        if not self._is_waiting():
            return self
        chain = self._chain = self._chain or collections.deque([self])
        while (inner := chain[-1]._find_inner_forwarder()) and not inner._chain:
            inner._chain = chain
            chain.append(inner)
        return chain[-1]

    def _is_waiting(self) -> bool:
        owner = self._owner()
        return isinstance(owner, asyncio.Task) and not (owner.done() or self.has_forwarded or self.links)

    def _find_inner_forwarder(self) -> "_Forwarder | None":
        """Returns that of the `wait_for` in which the awaited task is suspended, if it is the task's only link."""
        task: Any = self._owner()
        frames = [frame for frame, _ in _task_graph.iterate_frames(task)]
        inner = _get_frame_forwarder(frames[-1]) if frames else None
        if inner and inner._is_waiting() and list(_iterate_links([task], is_certain=True)) == [(inner, True)]:
            return inner
        return None

    def record_cancellation(self, waiting_task: object) -> None:
        if self._chain and self._chain.popleft() is not self:
            self._chain.clear()
        self._chain = None
        self.links |= _record_cancellation(waiting_task, self.list_children())
        _Forwarder._repetition_count += self.has_forwarded
        self.has_forwarded = True
        if all(isinstance(target, _Forwarder) and target.is_empty() for target, _ in self.links):
            self._repetition_count_when_empty = self._repetition_count

    def is_empty(self) -> bool:
        """Returns True only if `links` lead to no run, and to no forwarder that has yet to forward."""
        return self._repetition_count_when_empty == self._repetition_count


class _TransientList(list[Any]):
    def __reduce__(self) -> tuple[type, tuple[()]]:
        return list, ()  # An exception stays picklable.


class _TransientDict(dict[Any, Any]):
    def __reduce__(self) -> tuple[type, tuple[()]]:
        return dict, ()


class _CancelMessage(str):
    """asyncio passes the message of a task to each CancelledError that it creates for that task."""


def iterate_runs(links: Iterable[_Link]) -> Iterator[tuple[RunRecord, bool]]:
    """Replaces each forwarder in `links` by the runs that it has cancelled, or would cancel now."""
    pending_links, visited_links = list(links), set()
    for link in pending_links:
        if link not in visited_links:
            visited_links.add(link)
            target, is_certain = link
            if isinstance(target, RunRecord):
                yield target, is_certain
            elif not target.is_empty():
                pending_links += target.links
                if not target.has_forwarded:
                    pending_links += _iterate_links(target.find_chain_end().list_children(), is_certain)


def find_exception_links(exception: BaseException, *, is_caught: bool = False) -> set[_Link]:
    """Returns the links of `exception`, and of the exceptions that it has replaced by leaving their handlers.

    Without `is_caught`, the exception counts as having left every frame of its traceback.
    """
    links: set[_Link] = set()
    entries: dict[FrameType, TracebackType] = {}
    sources, visited_ids = [exception], set()
    for source in sources:
        if id(source) in visited_ids:
            continue
        visited_ids.add(id(source))
        # Another exception is the result of a run that has returned, unless a signal handler raised it.
        is_interruption = isinstance(source, _INTERRUPTION_TYPES) or (is_caught and source is exception)
        if is_interruption:
            links.update((record, True) for record in getattr(source, RECORDS_ATTRIBUTE, ()))
            links.update(_get_links(source), *map(_get_message_links, source.args))
        entry = source.__traceback__
        while entry is not None:
            frame = entry.tb_frame
            entries.setdefault(frame, entry)
            if is_interruption:
                links.update(_iterate_traceback_links(frame))
            # Each handler that an exception is thrown into overwrites its `__context__`.
            if frame.f_code is _TIMEOUT_EXIT_CODE and (cancellation := frame.f_locals.get("exc_val")) is not None:
                sources.append(cancellation)
            entry = entry.tb_next
        if is_caught and not isinstance(exception, _INTERRUPTION_TYPES):
            break
        for context, entry, context_entry in _iterate_contexts(source, entries):
            is_caught_in_frame = is_caught and entry is exception.__traceback__
            has_replaced = not is_caught_in_frame or _bytecode.has_left_handler(entry, context_entry)
            if has_replaced or any(context is known_source for known_source in sources):
                sources.append(context)
            elif has_replaced is None and any(iterate_runs(find_exception_links(context))):
                links.add((_AmbiguousRecord(), True))
    return links


def _iterate_contexts(
    exception: BaseException, entries: dict[FrameType, TracebackType]
) -> Iterator[tuple[BaseException, TracebackType, TracebackType]]:
    """Yields each exception in whose handler `exception` was raised, the entry for that frame, and its own entry."""
    if (context := exception.__context__) is None:
        return
    exceptions_by_frame = vars(context).get(_NESTED_ATTRIBUTE)
    nested_lists = [exceptions_by_frame.get(frame, ()) for frame in entries] if exceptions_by_frame else []
    for candidate in itertools.chain([context], *nested_lists):
        own_entry = candidate.__traceback__
        if own_entry and (entry := entries.get(own_entry.tb_frame)) and not _is_reported(candidate):
            if candidate is context or _bytecode.was_raised_in_handler(entry, own_entry):
                yield candidate, entry, own_entry


def mark_reported(exception: BaseException) -> None:
    """An exception that later leaves the handler of `exception` omits its runs. A cancellation must still propagate."""
    if isinstance(exception, (TimeoutError, KeyboardInterrupt)):
        vars(exception)[_REPORTED_ATTRIBUTE] = True


def _is_reported(exception: BaseException) -> bool:
    return _REPORTED_ATTRIBUTE in vars(exception)


def _iterate_traceback_links(frame: FrameType) -> Iterator[_Link]:
    if forwarder := _get_frame_forwarder(frame):
        yield forwarder, False
    # A signal handler can raise inside the `except` clause that would record the interruption.
    elif frame.f_globals.get("__package__") == __package__:
        yield from ((value, True) for value in frame.f_locals.values() if issubclass(type(value), RunRecord))


def _record_cancellation(parent: object, children: Iterable[object]) -> set[_Link]:
    """Returns the links for the exception of the future `parent`, which is about to cancel `children`."""
    links = set(_iterate_links(children, is_certain=True))
    # These runs count even if they return before a forwarder has cancelled them.
    if runs := set(iterate_runs(links)):
        _install_done_callbacks([parent])
        _schedule_handler_inspection([parent])
    return links.union(runs)


def _iterate_links(children: Iterable[object], is_certain: bool) -> Iterator[_Link]:
    """Yields the runs and forwarders that `cancel` of `children` reaches, and those of the exceptions under way."""
    nodes: list[Any] = list(children)
    visited_ids = set()
    for node in nodes:
        if id(node) in visited_ids:
            continue
        visited_ids.add(id(node))
        if isinstance(node, BaseException):
            yield from () if _is_reported(node) else find_exception_links(node)
        elif not _can_have_runs(node):
            continue
        elif node.done():
            yield from (*_get_links(node), *_get_message_links(node._cancel_message))
            nodes += _list_exceptions(node)
            if _task_graph.is_gather(node) and node._result:  # A cancellation of its waiter discards this result.
                nodes += node._children
        elif _task_graph.is_gather(node):
            yield from _get_links(node)
            nodes += node._children
        else:
            yield from ((record, is_certain) for record in getattr(node, RECORDS_ATTRIBUTE, ()))
            nodes.append(node._fut_waiter)
            for frame, referents in _task_graph.iterate_frames(node):
                nodes += (value for value in referents[-1:] if issubclass(type(value), BaseException))
                if forwarder := _get_frame_forwarder(frame):
                    yield forwarder, is_certain
            # The body of a group receives the cancellation first, and may delay or suppress it.
            for group in getattr(node, _GROUPS_ATTRIBUTE, {}).values():
                if not group._exiting:
                    yield _get_forwarder(group), is_certain and not _task_graph.can_intercept_cancellation(node)
            if node is asyncio.current_task(node.get_loop()):  # It may start a run before its next suspension.
                yield _get_forwarder(node), False


def _can_have_runs(future: object) -> bool:
    return isinstance(future, asyncio.Task) or _task_graph.is_gather(future)


def _list_exceptions(future: Any) -> list[BaseException]:
    """Returns the exception of the done `future` without consuming it, if it is an interruption."""
    values = gc.get_referents(future) if future.cancelled() else [future._exception]
    return [value for value in values if issubclass(type(value), _INTERRUPTION_TYPES)]


def _get_frame_forwarder(frame: FrameType) -> _Forwarder | None:
    if frame.f_code is _GROUP_EXIT_CODE and (group := frame.f_locals.get("self")) is not None:
        return _get_forwarder(group)
    if frame.f_code is _WAIT_FOR_CODE:
        variables = frame.f_locals
        has_started = "loop" in variables
        if has_started and variables["timeout"] is not None and _can_have_runs(variables["fut"]):
            return _get_forwarder(variables["fut"])
    return None


def _get_forwarder(owner: object) -> _Forwarder:
    forwarder: _Forwarder | None = getattr(owner, _FORWARDER_ATTRIBUTE, None)
    if forwarder is None:
        setattr(owner, _FORWARDER_ATTRIBUTE, forwarder := _Forwarder(owner))
    return forwarder


def _get_links(owner: object) -> Iterable[_Link]:
    return getattr(owner, _LINKS_ATTRIBUTE, ())


def _get_message_links(message: object) -> Iterable[_Link]:
    return _get_links(message) if type(message) is _CancelMessage else ()


def _add_links(owner: object, links: Iterable[_Link]) -> None:
    # An exception may be a frozen dataclass.
    object.__setattr__(owner, _LINKS_ATTRIBUTE, _TransientList({*_get_links(owner), *links}))


def _install_done_callbacks(futures: list[Any]) -> None:
    """Makes `_link_exception` the first done callback of `futures` and their ancestors: others consume exceptions."""
    for future in futures:
        if not _can_have_runs(future):
            futures += _task_graph.iterate_parents(future)
        elif not future.done() and not hasattr(future, _CALLBACK_ATTRIBUTE):
            setattr(future, _CALLBACK_ATTRIBUTE, True)
            futures += _task_graph.iterate_parents(future)
            callbacks = [(_link_exception, contextvars.Context()), *(future._callbacks or ())]
            future.remove_done_callback(_AnyCallback())
            for callback, context in callbacks:
                future.add_done_callback(callback, context=context)


class _AnyCallback:
    """Makes `remove_done_callback` remove all callbacks in one pass."""

    def __eq__(self, other: object) -> bool:
        return True


def _link_exception(future: Any) -> None:
    """Links the exception of `future` to the CancelledErrors with which asyncio will replace it."""
    links = set(_iterate_links([future], is_certain=False))
    if not any(iterate_runs(links)):
        return
    for exception in _list_exceptions(future):
        _add_links(exception, links)
    if not (forwarder := _get_forwarder(future)).has_forwarded:
        forwarder.links |= links
    # The other done callbacks are next in the queue. Another thread may append to it, which would fail an iterator.
    handles = _loop_handles.get_ready_queue(future.get_loop())
    parents: list[Any] = []
    for index in itertools.takewhile(lambda index: _has_argument(handles[index], future), range(len(handles))):
        parents += _task_graph.iterate_callback_owners(_loop_handles.get_callback(handles[index]))
    for task in (future, *parents):
        creates_error = future.cancelled() if task is future else getattr(task, "_must_cancel", False)
        if creates_error and (task._cancel_message is None or type(task._cancel_message) in (str, _CancelMessage)):
            message = _CancelMessage(task._cancel_message or "")
            _add_links(message, links)
            task._cancel_message = message
    _install_done_callbacks(parents)
    _schedule_handler_inspection(parents)


def _schedule_handler_inspection(waiters: Iterable[Any]) -> None:
    """Inspects each task in `waiters`, or that waits for one of them, right after its current or ready step."""
    for waiter in waiters:
        if isinstance(waiter, asyncio.Task):
            callback = functools.partial(_record_handled_exceptions, waiter)
        else:
            callback = functools.partial(_schedule_handler_inspection, list(_task_graph.iterate_parents(waiter)))
        if waiter is not None and not waiter._loop.is_closed():
            waiter._loop.call_soon(callback, context=contextvars.Context())


def _record_handled_exceptions(task: "asyncio.Task[Any]") -> None:
    """If another cancellation is thrown into `task`, the outer handlers will overwrite its `__context__`."""
    values = ((frame, value) for frame, referents in _task_graph.iterate_frames(task) for value in referents[-1:])
    handlers = [(frame, value) for frame, value in values if issubclass(type(value), BaseException)]
    while len(handlers) > 1:
        (frame, outer_exception), *handlers = handlers
        exceptions_by_frame = vars(outer_exception).get(_NESTED_ATTRIBUTE) or _TransientDict()
        exceptions_by_frame[frame] = [exception for _, exception in handlers]
        vars(outer_exception)[_NESTED_ATTRIBUTE] = exceptions_by_frame


def _has_argument(handle: Any, future: object) -> bool:
    return any(argument is future for argument in _loop_handles.get_arguments(handle))


def count_cancellations(task: "asyncio.Task[Any]") -> int:
    """Returns `task.cancelling()` without the requests that a `TaskGroup` has made and will never withdraw."""
    return task.cancelling() - getattr(task, _LEAKED_COUNT_ATTRIBUTE, 0)


@functools.cache
def install_hooks() -> None:
    """The hooks change no result or exception of a cancellation that reaches no run."""
    gather_type = getattr(asyncio.tasks, "_GatheringFuture")
    gather_type.cancel = _cancel_gather
    _wrap_function(gather_type, "set_exception", _set_gather_exception)
    _wrap_function(asyncio.tasks, "_cancel_and_wait", _cancel_awaited_future)
    _wrap_function(asyncio.TaskGroup, "create_task", _create_group_task)
    _wrap_function(asyncio.TaskGroup, "_abort", _cancel_group)
    setattr(asyncio.TaskGroup, "_on_task_done", _GroupCallbackHook(getattr(asyncio.TaskGroup, "_on_task_done")))
    # The groups that exist already, in all threads. Copying the set is atomic, unlike iterating over it.
    for reference in getattr(asyncio.tasks, "_all_tasks").data.copy():
        for callback, _ in getattr(reference(), "_callbacks", None) or ():
            if isinstance(group := getattr(callback, "__self__", None), asyncio.TaskGroup):
                _register_group(group)


def _wrap_function(owner: object, name: str, hook: Callable[..., object]) -> None:
    function = getattr(owner, name)

    @functools.wraps(function)
    def call_hook(*arguments: object, **options: object) -> object:
        return hook(function, *arguments, **options)

    setattr(owner, name, call_hook)


def _cancel_gather(future: Any, msg: object = None) -> bool:
    """Replaces the method of asyncio, because a wrapper would multiply the recursion depth of nested gathers."""
    is_requested = False
    if not future.done():
        _add_links(future, _record_cancellation(future, future._children))
        for child in future._children:
            is_requested |= bool(child.cancel(msg=msg))
        future._cancel_requested |= is_requested
    return is_requested


def _set_gather_exception(set_exception: Callable[..., None], future: Any, exception: BaseException) -> None:
    if future._cancel_requested and any(iterate_runs(links := _get_links(future))):
        if type(exception) is asyncio.CancelledError:
            # The exception of one child must not report the runs of the others.
            child_exception, exception = exception, asyncio.CancelledError(*exception.args)
            exception.__cause__ = child_exception
        _add_links(exception, links)
    set_exception(future, exception)


def _cancel_awaited_future(cancel_and_wait: Callable[..., object], fut: object, loop: Any) -> object:
    if _can_have_runs(fut):
        _get_forwarder(fut).record_cancellation(asyncio.current_task(loop))
    return cancel_and_wait(fut, loop)


def _register_group(group: Any) -> None:
    if (parent := group._parent_task) is not None:
        if not hasattr(parent, _GROUPS_ATTRIBUTE):
            setattr(parent, _GROUPS_ATTRIBUTE, weakref.WeakValueDictionary())
        getattr(parent, _GROUPS_ATTRIBUTE)[id(group)] = group  # A subclass may be unhashable.


def _create_group_task(create_task: Callable[..., object], group: Any, *arguments: object, **options: object) -> object:
    _register_group(group)
    return create_task(group, *arguments, **options)


class _GroupCallbackHook:
    """Registers a group whose `create_task` was bound before `install_hooks`, when it looks up the done callback."""

    def __init__(self, callback: Any) -> None:
        self._callback = callback

    def __get__(self, group: object, group_type: type | None = None) -> object:
        if group is not None:
            _register_group(group)
        return self._callback.__get__(group, group_type)


def _cancel_group(abort: Callable[..., None], group: Any) -> None:
    parent, forwarder = group._parent_task, _get_forwarder(group)
    # A child has failed during `__aexit__`. Python 3.11 then cancels `parent`, and omits `uncancel`.
    if group._exiting and group._errors and not forwarder.has_forwarded:
        setattr(parent, _LEAKED_COUNT_ATTRIBUTE, getattr(parent, _LEAKED_COUNT_ATTRIBUTE, 0) + 1)
    # The traceback omits `__aexit__` if another cancellation resumes it for the last time.
    if group._exiting and not group._errors and isinstance(exception := sys.exception(), asyncio.CancelledError):
        _add_links(exception, [(forwarder, False)])
    forwarder.record_cancellation(parent)
    abort(group)
