"""Finds the tasks, timers and callbacks that hold a transaction which the application may also keep in its own objects.

`_reachability` proves that nothing refers to a transaction. An explicit commit permits references, so this module needs
evidence of the mistake instead.
"""

import asyncio
import bisect
import collections
import contextlib
import contextvars
import functools
import gc
import itertools
import operator
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import CellType, CoroutineType, FrameType, FunctionType, MethodType, ModuleType
from typing import Any

from . import _native, _reachability
from ._call_order import CallWait, sleep_in_call
from ._common import PENDING_WORK_REASON, TransactionBase
from ._forward_search import find_reachable_objects
from ._interruption import is_runner_closing
from ._scheduled_greenlets import list_scheduled_greenlets
from ._shutdown_references import list_references

# These bound the time of each call.
_MAX_OBJECT_COUNT = 100_000
_MAX_SCOPE_COUNT = 64
_MAX_YOUNG_WORK_COUNT = 128
# Iterations of the event loop, in which a cancellation reaches nested tasks.
_MAX_CLEANUP_ITERATIONS = 128
# A reference through one of these counts even if other code shares the object.
_CODE_TYPES = (CoroutineType, FunctionType, MethodType, functools.partial)
# Every task and timer inherits a context, and a frame object is only the record of a traceback.
_OPAQUE_TYPES = (contextvars.Context, FrameType, asyncio.Future, asyncio.AbstractEventLoop, ModuleType, type)
# Two tasks that reach one of these can exchange results. A queue and an event each contain a deque.
_MUTABLE_TYPES = (list, dict, set, bytearray, collections.deque, CellType)

_current_scopes: contextvars.ContextVar[tuple["_Marker", ...]] = contextvars.ContextVar("tillerkv_scopes", default=())
_open_scopes: "set[weakref.ref[_Marker]]" = set()


class _WorkReference(weakref.ref[Any]):
    """Compares by identity, because a timer compares by its time, which it lacks during its construction."""

    __slots__ = ()
    __hash__ = object.__hash__
    __eq__ = object.__eq__


_promotions = _native.PromotionRecorder(_open_scopes, _current_scopes, _WorkReference)
gc.callbacks.append(_promotions.record_promoted_work)


class _Marker:
    """Lives as long as a context that was copied inside its scope."""

    __slots__ = ("transaction", "scope", "is_open", "position", "promoted_work", "__weakref__")

    def __init__(self, transaction: TransactionBase, scope: "WorkScope") -> None:
        self.transaction = weakref.ref(transaction)
        self.scope = scope
        self.is_open = True
        self.position = _promotions.allocate_position()
        # Includes its work that has left the young generations of the garbage collector. Dead references drop out.
        self.promoted_work: set[weakref.ref[Any]] = set()


class WorkScope:
    """Identifies the work that a task starts between its creation or first use of a transaction, and `close`."""

    __slots__ = ("_marker", "_task", "_child_tasks", "_has_interrupted_holder", "interrupted_tasks")

    def __init__(self, transaction: TransactionBase) -> None:
        marker = _Marker(transaction, self)
        self._marker = weakref.ref(marker, _open_scopes.discard)
        self._task = _get_task_reference()
        # Those that have used the transaction.
        self._child_tasks: list[weakref.ref[Any]] = []
        self._has_interrupted_holder = False
        # Those that the end of `asyncio.run` has cancelled, if the scope can observe their end.
        self.interrupted_tasks: list[Any] = []
        _open_scopes.add(self._marker)
        older_markers = _current_scopes.get()[-_MAX_SCOPE_COUNT:]
        _current_scopes.set((*filter(_is_open, older_markers), marker))

    def get_own_scope(self, transaction: TransactionBase) -> "WorkScope":
        """Returns the current task's scope for `transaction`, which starts now if the task has none."""
        if self._task is (task := _get_task_reference()):
            return self
        scopes = [marker.scope for marker in _current_scopes.get() if marker.transaction() is transaction]
        for scope in scopes:
            if scope._task is task:
                return scope
        if task is not None:
            for scope in scopes:
                scope._child_tasks.append(task)
        return WorkScope(transaction)

    def close(self, lists_work: bool) -> list[Any]:
        """Returns the work that still exists."""
        work = self._list_work() if self._remove_marker() and lists_work else []
        _open_scopes.discard(self._marker)
        return work

    def close_at_commit(self, transaction: TransactionBase) -> list[Any]:
        """Returns the unfinished work if it holds `transaction`. The caller must pass that to `check_holders`."""
        if self._has_interrupted_holder:
            transaction._transaction.invalidate(PENDING_WORK_REASON)
        work = list(filter(_is_pending, self._list_work())) if self._remove_marker() else []
        if work and _is_held_by(transaction, work):
            return work
        _open_scopes.discard(self._marker)
        return []

    async def check_holders(
        self, transaction: TransactionBase, work: list[Any], defer_cancellation: Callable[[], bool]
    ) -> None:
        """Fails `transaction` unless `work` soon releases it without an error, as it does after a cancellation."""
        tasks, past_handles, is_held = set[Any](), set[_WorkReference](), True
        has_uncancelled_holder = _is_held_by(transaction, itertools.filterfalse(is_cancelling, work))
        try:
            for _ in range(_MAX_CLEANUP_ITERATIONS):
                tasks.update(task for task in work if isinstance(task, asyncio.Task))
                past_handles.update(map(_WorkReference, filter(_may_be_ready, work)))
                work[:] = itertools.filterfalse(_may_be_ready, work)
                await _sleep_in_check(None if has_uncancelled_holder else defer_cancellation, 0)
                # A holder may have passed the transaction to new work.
                past_ids = {id(reference()) for reference in past_handles}
                work[:] = {id(value): value for value in work + self._list_work() if id(value) not in past_ids}.values()
                work[:] = filter(_is_pending, work)
                if not (is_held := _is_held_by(transaction, work)):
                    break
        finally:
            _open_scopes.discard(self._marker)
            if is_held or _is_held_by(transaction, _list_failure_frames(list(tasks))):
                transaction._transaction.invalidate(PENDING_WORK_REASON)

    def record_shutdown(self, transaction: TransactionBase, children: list[Any]) -> None:
        """Call this before a shutdown cancels `children`, the tasks of this scope."""
        if getattr(transaction, "_run_call", None) is None:
            work = [value for value in self._list_work() if _is_pending(value) and not _may_be_ready(value)]
            self._has_interrupted_holder = _is_held_by(transaction, itertools.filterfalse(is_cancelling, work))
            return

        @functools.cache
        def find_owner_containers() -> set[int]:
            return _find_container_ids(self._task() if self._task else None, transaction)

        def is_observed(task: Any) -> bool:
            if getattr(task, "_callbacks", True) or isinstance(getattr(task, "_fut_waiter", None), CallWait):
                return True
            container_ids = _find_container_ids(task, transaction)
            return bool(container_ids) and not container_ids.isdisjoint(find_owner_containers())

        self.interrupted_tasks = list(filter(is_observed, children))

    def is_tracked(self) -> bool:
        """False if newer scopes have displaced this one from the current context."""
        return self._marker() in _current_scopes.get()

    def _remove_marker(self) -> bool:
        """Returns False after the first call, and in another task, for which the work may be waiting."""
        if (marker := self._marker()) is None or not marker.is_open:
            return False
        marker.is_open = False
        if self._task is not _get_task_reference():
            return False
        _current_scopes.set(tuple(filter(_is_open, _current_scopes.get())))
        return True

    def _list_work(self) -> list[Any]:
        for reference in self._child_tasks:
            _remove_markers_if_ended(reference())
        if (marker := self._marker()) is None:
            return []
        all_work = _list_young_work()
        if len(all_work) > _MAX_YOUNG_WORK_COUNT and gc.isenabled():
            gc.collect(1)  # Assigns this work to its scopes, so that no later commit visits it again.
        if marker.position < _promotions.unrecorded_position:
            all_work = _native.list_instances(_native.list_work_types(), 2)
        entries = _promotions.unowned_work
        later_entries = entries[bisect.bisect(entries, marker.position, key=operator.itemgetter(0)) :]
        for references in marker.promoted_work, *map(operator.itemgetter(1), later_entries):
            all_work += [reference() for reference in references.copy()]
        # This visits the work of all transactions, so it avoids the calls of `_list_markers`.
        work_by_id = {
            id(work): work
            for work in all_work
            for value in gc.get_referents(work)
            if type(value) is contextvars.Context and marker in value.get(_current_scopes, ())
        }
        own_ids = [id(task()) for task in (self._task, _get_task_reference()) if task is not None]
        return [work for work_id, work in work_by_id.items() if work_id not in own_ids]


def _is_open(marker: _Marker) -> bool:
    return marker.is_open and marker.transaction() is not None


def _remove_markers_if_ended(task: Any) -> None:
    """Otherwise the ended children of a `gather` would keep a marker alive, and so cause a search for their work."""
    if task is None or not task.done() or task._exception is not None:
        return
    contexts = {id(context): context for context in _native.list_contexts(task)}
    for context_id in contexts:
        if _reachability.count_references(contexts, context_id) == 1:
            contexts[context_id].run(_current_scopes.set, ())


def _find_container_ids(task: Any, transaction: TransactionBase) -> set[int]:
    objects = find_reachable_objects(_reachability._list_await_chain(task), [transaction])
    return {object_id for object_id, value in objects.items() if issubclass(type(value), _MUTABLE_TYPES)}


def list_open_transactions() -> list[Any]:
    """Returns those whose scopes contain the current context."""
    return [marker.transaction() for marker in _current_scopes.get() if _is_open(marker)]


def interrupt_scopes(tasks: set[Any]) -> set[Any]:
    """Call this before a shutdown cancels `tasks`. Returns those that have begun or used an uncommitted transaction."""
    owners: set[Any] = set()
    children_by_marker: dict[_Marker, list[Any]] = collections.defaultdict(list)
    for task in tasks:
        for marker in filter(_is_open, _list_markers(task)):
            if marker.scope._task is weakref.ref(task):
                owners.add(task)
            else:
                children_by_marker[marker].append(task)
    for marker, children in children_by_marker.items():
        if (transaction := marker.transaction()) is not None:
            marker.scope.record_shutdown(transaction, children)
    return owners


def _get_task_reference() -> "weakref.ref[Any] | None":
    """Returns the same object for as long as it is kept. Unlike an `id`, it never identifies a later task."""
    task = asyncio.current_task(loop) if (loop := asyncio._get_running_loop()) else None
    return None if task is None else weakref.ref(task)


def _list_young_work() -> list[Any]:
    return _native.list_instances(_native.list_work_types(), 1)


def _list_markers(work: object) -> list[_Marker]:
    return [marker for context in _native.list_contexts(work) for marker in context.get(_current_scopes, ())]


def _is_pending(work: Any) -> bool:
    if isinstance(work, asyncio.Future):
        return not work.done()
    return not work.cancelled()


def _is_plain_future(work: Any) -> bool:
    return isinstance(work, asyncio.Future) and not isinstance(work, asyncio.Task)


def is_cancelling(work: Any) -> bool:
    return isinstance(work, asyncio.Task) and work.cancelling() > 0


def _may_be_ready(work: Any) -> bool:
    """True for a callback or due timer, which looks the same after its call. It runs within one iteration."""
    # A timer of uvloop has no such attribute, and releases its callback after the call.
    return not isinstance(work, asyncio.Future) and not getattr(work, "_scheduled", hasattr(work, "when"))


def _is_held_by(transaction: TransactionBase, roots: Iterable[object]) -> bool:
    """Follows code, and the objects that only `roots` refer to. So an actor may keep a transaction in an attribute."""
    objects: dict[int, Any] = {id(root): root for root in roots}
    counts: collections.Counter[int] = collections.Counter()
    held_ids, owners = set(objects), list(objects.values())
    while owners and len(objects) < _MAX_OBJECT_COUNT:
        referents = gc.get_referents(*owners)
        for function in filter(lambda owner: type(owner) is FunctionType, owners):
            referents += filter(lambda value: value is transaction, _iterate_globals(function))
        referent_ids = list(map(id, referents))
        if id(transaction) in referent_ids:
            return True
        objects.update(zip(referent_ids, referents))
        counts.update(referent_ids)
        del referents
        new_ids = [
            object_id
            for object_id in set(referent_ids) - held_ids
            if _reachability.count_references(objects, object_id) == counts[object_id]
            or _is_code(objects[object_id], transaction)
        ]
        held_ids.update(new_ids)
        owners = [value for value in map(objects.get, new_ids) if not issubclass(type(value), _OPAQUE_TYPES)]
    return False


def _is_code(value: object, transaction: TransactionBase) -> bool:
    """Includes a closure's variable whose value is code or `transaction`."""
    if type(value) is CellType:
        return any(content is transaction or type(content) in _CODE_TYPES for content in gc.get_referents(value))
    return type(value) in _CODE_TYPES


def _iterate_globals(function: Any) -> Iterator[object]:
    return map(function.__globals__.get, function.__code__.co_names)


def check_thread_timers(transaction: TransactionBase) -> None:
    """Fails `transaction` if a `threading.Timer` that has yet to call its function holds it."""
    timers = [thread for thread in threading.enumerate() if isinstance(thread, threading.Timer) and _is_waiting(thread)]
    if timers and _is_held_by(transaction, timers):
        transaction._transaction.invalidate(PENDING_WORK_REASON)


def check_scheduled_greenlets(transaction: TransactionBase, spawn_position: int) -> None:
    """Fails `transaction` if a greenlet that was spawned after `spawn_position`, and has yet to start, holds it."""
    if (greenlets := list_scheduled_greenlets(spawn_position)) and _is_held_by(transaction, greenlets):
        transaction._transaction.invalidate(PENDING_WORK_REASON)


def _is_waiting(timer: threading.Timer) -> bool:
    """A function that has started may have signalled its completion already."""
    if count_waiters := getattr(timer.finished, "linkcount", None):
        # With gevent, a greenlet reaches the wait before `start` returns.
        return not timer.finished.is_set() and count_waiters() > 0
    if timer.finished.is_set() or vars(timer.finished)["_cond"]._waiters:
        return not timer.finished.is_set()
    # Its thread may not have reached the wait, which is the first statement of `Timer.run`.
    run_code, frame = threading.Timer.run.__code__, sys._current_frames().get(timer.ident or 0)
    stack = list(traceback.walk_stack(frame)) if frame else []
    return all(
        line <= run_code.co_firstlineno + 1 if caller.f_code is run_code else caller.f_globals is vars(threading)
        for caller, line in stack
    )


def _list_failure_frames(work: list[Any]) -> list[object]:
    """Returns the frames in the tracebacks of the failed tasks of `work`."""
    # Unlike `exception()`, this attribute leaves asyncio's report of the failure enabled.
    errors = [getattr(task, "_exception") for task in work if isinstance(task, asyncio.Task)]
    return [frame for error in errors if error is not None for frame, _ in traceback.walk_tb(error.__traceback__)]


async def _sleep_in_check(defer_cancellation: Callable[[], bool] | None, delay: float) -> None:
    """Pass None if a shutdown may cancel a holder, which then releases the transaction without doing its part."""
    try:
        await sleep_in_call(delay)
    except asyncio.CancelledError:
        if defer_cancellation is None or not defer_cancellation():
            raise


async def await_release(
    reference: "weakref.ref[Any]",
    work: list[Any],
    task: "asyncio.Task[Any] | None",
    defer_cancellation: Callable[[], bool],
    list_completed_tasks: Callable[[], list[Any]] = list,
    function: object = None,
) -> bool:
    """Does what `_reachability.await_release` does, for a transaction whose scope has returned `work`.

    `task` is the current task if its local variables do not count. `list_completed_tasks` returns the other tasks whose
    work for this transaction a shutdown has not cut short. `function` is that of a `run`.
    """
    # The application has cancelled these itself, so a later shutdown takes no work from them.
    exempt_tasks = weakref.WeakSet(filter(is_cancelling, work))
    if exempt_tasks and is_runner_closing():
        exempt_tasks.clear()
    exempt_tasks.add(asyncio.current_task())

    def list_roots() -> list[object]:
        return _reachability._list_await_chain(task) + list_references({*exempt_tasks, *list_completed_tasks()})

    # Unlike a task or a timer, a plain future may be garbage.
    work_references = [_WorkReference(value) for value in work if not _is_plain_future(value)]

    def has_live_holder() -> bool:
        live_work = filter(_is_pending, filter(None, (work_reference() for work_reference in work_references)))
        roots = [function, *itertools.filterfalse(_may_be_ready, live_work)]
        return id(reference()) in find_reachable_objects(roots, list_roots())

    # `wait_for` leaves them in a reference cycle, which may have reached the oldest generation.
    frames = _list_failure_frames(work)
    with _watch_failures(reference, work):
        sleep = functools.partial(_sleep_in_check, defer_cancellation)
        return await _reachability.await_release(reference, list_roots, has_live_holder, frames, sleep)


@contextlib.contextmanager
def _watch_failures(reference: "weakref.ref[Any]", work: list[Any]) -> Iterator[None]:
    """Fails the transaction `reference` if a task of `work` raises while it holds it. Empties `work`.

    Such a task releases the transaction without having done its part.
    """

    def check_task(task: Any) -> None:
        if (transaction := reference()) is not None and _is_held_by(transaction, _list_failure_frames([task])):
            transaction._transaction.invalidate(PENDING_WORK_REASON)

    tasks: weakref.WeakSet[asyncio.Task[Any]] = weakref.WeakSet()
    while work:
        if isinstance(work[-1], asyncio.Task) and not work[-1].done():
            work[-1].add_done_callback(check_task, context=contextvars.Context())
            tasks.add(work[-1])
        work.pop()
    try:
        yield
    finally:
        for task in tasks:
            task.remove_done_callback(check_task)
            check_task(task)
