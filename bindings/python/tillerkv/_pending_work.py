"""Finds the task, coroutine, timer or callback that could use an asyncio transaction after its commit."""

import asyncio
import collections
import contextvars
import functools
import gc
import itertools
import os
import sys
import threading
import weakref
from collections.abc import Iterator
from types import CellType, CoroutineType
from typing import Any, NamedTuple

from . import _ready_queue, _references, _task_graph
from ._common import PENDING_WORK_REASON, TransactionBase

# A task starts after one iteration of the event loop, and each `gather` or `wait_for` around it adds up to two.
_MAX_TASK_START_ITERATIONS = 4
# A cancellation, or the finalization of asynchronous generators, takes up to three iterations per level of nesting.
_MAX_CLEANUP_ITERATIONS = 256
# The number of the event loop's newest timers whose contexts are traced, which only saves the check of all tasks.
_TRACED_TIMER_COUNT = 256


class _ScopeMarker:
    __slots__ = ("__weakref__",)


_current_marker: contextvars.ContextVar[_ScopeMarker] = contextvars.ContextVar("tillerkv_scope")


class WorkScope:
    """Identifies the work that a transaction function or an `async with` block starts: its context has the marker."""

    __slots__ = ("_marker", "_token")

    def __init__(self) -> None:
        marker = _ScopeMarker()
        self._marker = weakref.ref(marker)
        self._token = _current_marker.set(marker)

    def close_scope(self) -> None:
        try:
            _current_marker.reset(self._token)
        except ValueError:  # The scope ends in another context, as when its coroutine is destroyed.
            pass

    def get_marker(self) -> _ScopeMarker | None:
        """Returns None if the scope is closed, and none of its work remains."""
        return self._marker()


class _Check(NamedTuple):
    transaction: TransactionBase
    scope: WorkScope
    # True for an `async with` block, and False for the function of `run`.
    is_block: bool
    # The references of `run` itself. This one makes them shared, so that its task does not count as their holder.
    roots: list[object]
    # The coroutines, futures and frames near `roots`, which the search of a large heap can miss.
    nearby_work: list[Any]
    # The task of a block whose variable is the only reference to the transaction.
    owner_task: "asyncio.Task[Any] | None" = None


_checks_by_loop: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, list[_Check]] = weakref.WeakKeyDictionary()
# A check refers to the objects of all threads, which would distort the reference counts of a concurrent check.
_check_lock = threading.RLock()
os.register_at_fork(after_in_child=getattr(_check_lock, "_at_fork_reinit"))


async def check_function_work(
    reference: weakref.ref[Any], scope: WorkScope, roots: list[object], reader_tasks: set[weakref.ref[Any]]
) -> None:
    """Invalidates the transaction of a function that has just returned, if work holds it. `roots` may refer to it."""
    if transaction := reference():
        _check_ready_tasks(transaction, scope, is_variable=False, frames=_references.select_frames(roots))
    del transaction
    for _ in range(_MAX_TASK_START_ITERATIONS):
        await asyncio.sleep(0)
    get_root_groups = functools.partial(_iterate_root_groups, reference, roots, reader_tasks)
    if not _references.has_unknown_references(reference, get_root_groups, []):
        return
    for _ in range(_MAX_CLEANUP_ITERATIONS):
        owners = _list_ready_owners(scope)
        if len(_select_active_tasks(owners)) == len(owners):
            break
        del owners  # A finished task must release its exception.
        await asyncio.sleep(0)
    nearby_work: list[Any] = []
    if _references.has_unknown_references(reference, get_root_groups, nearby_work) and (transaction := reference()):
        _schedule_check(_Check(transaction, scope, False, roots, nearby_work))
        del transaction  # This coroutine must not hold it either.
        await asyncio.sleep(0)


def check_block_work(transaction: TransactionBase, scope: WorkScope, has_other_references: bool) -> None:
    """Invalidates `transaction` within one iteration of the event loop, if work that its block started holds it."""
    _check_ready_tasks(transaction, scope, is_variable=True, frames=[])
    if scope.get_marker():
        owner_task = None if has_other_references else asyncio.current_task()
        _schedule_check(_Check(transaction, scope, True, [], [], owner_task))


def _iterate_root_groups(
    reference: weakref.ref[Any], roots: list[object], reader_tasks: set[weakref.ref[Any]]
) -> Iterator[list[object]]:
    yield [*roots, contextvars.copy_context()]
    # `wait_for` leaves the frames of a failed task in a reference cycle.
    yield [getattr(reference(), "_exception", None) for reference in reader_tasks]
    for timer in reversed(_get_timers()[-_TRACED_TIMER_COUNT:]):
        if any(value is reference() for value in timer._context.values()):
            yield [timer._context]


def _check_ready_tasks(transaction: TransactionBase, scope: WorkScope, is_variable: bool, frames: list[object]) -> None:
    """Covers the work that can end before a scheduled check, for example with an exception."""
    tasks = _select_active_tasks(_list_ready_owners(scope))
    transaction._check_holders([*tasks, *_references.list_waiting_thread_timers()], is_variable, frames)


def _list_ready_owners(scope: WorkScope) -> list[object]:
    """Returns one element for each callback of `scope` that is ready: its task, if it is the step of one."""
    if not (marker := scope.get_marker()):
        return []
    handles = _ready_queue.list_handles(_current_marker, marker)
    return [getattr(handle._callback, "__self__", None) for handle in handles]


def _select_active_tasks(work: list[Any]) -> list["asyncio.Task[Any]"]:
    """Omits the finalizers of asynchronous generators, and the tasks that a cancellation has reached or will reach."""
    tasks = [task for task in work if isinstance(task, asyncio.Task) and type(task.get_coro()) is CoroutineType]
    return [task for task in tasks if not _is_being_cancelled(task)]


def _is_being_cancelled(task: "asyncio.Task[Any]") -> bool:
    """Ignores the tasks outside the scope of `task`, which may run a transaction while they handle a cancellation."""
    for ancestor in _task_graph.find_ancestors(task):
        if isinstance(ancestor, asyncio.Task):
            if ancestor.cancelling() and _get_task_marker(ancestor) is _get_task_marker(task):
                return True
        elif isinstance(ancestor, asyncio.Future) and ancestor.cancelled():
            return True
    return False


def _can_have_holders(check: _Check) -> bool:
    if check.is_block and not check.scope.get_marker():
        return False
    cells = []
    coroutine: object = check.owner_task and check.owner_task.get_coro()
    while isinstance(coroutine, CoroutineType):
        cells += [value for value in gc.get_referents(coroutine) if _is_cell_of(value, check.transaction)]
        coroutine = coroutine.cr_await
    # Without a closure, the references to the cell are its frame, `cells`, and the argument of `getrefcount`.
    return not cells or sys.getrefcount(cells[0]) > 3


def _is_cell_of(value: object, transaction: TransactionBase) -> bool:
    return type(value) is CellType and any(content is transaction for content in gc.get_referents(value))


def _schedule_check(check: _Check) -> None:
    """The checks of one iteration of the event loop share one traversal of its tasks and timers."""
    loop = asyncio.get_running_loop()
    if loop not in _checks_by_loop:
        loop.call_soon(_run_scheduled_checks, loop, context=contextvars.Context())
    _checks_by_loop.setdefault(loop, []).append(check)


def _run_scheduled_checks(loop: asyncio.AbstractEventLoop) -> None:
    checks = _checks_by_loop.pop(loop)
    try:
        if required_checks := list(filter(_can_have_holders, checks)):
            with _check_lock:
                _run_checks(required_checks)
    except BaseException as error:
        for check in checks:
            check.transaction._transaction.invalidate(f"the check for pending work raised {error!a}")
        raise


def _run_checks(checks: list[_Check]) -> None:
    attempts = [check.transaction for check in checks if not check.is_block]
    all_work = _references.list_all_work() if attempts else []
    due_timers = _ready_queue.list_due_timers()
    tasks, timers = asyncio.all_tasks(), [*_get_timers(), *due_timers]
    # The search misses these after `gc.freeze`, and in a large heap.
    all_work += (*tasks, *(task.get_coro() for task in tasks), *timers)
    for check in checks:
        all_work += check.nearby_work
        check.nearby_work.clear()
    frames = _references.select_frames(all_work)
    tasks_by_marker, callbacks_by_marker = collections.defaultdict(list), collections.defaultdict(list)
    if any(check.scope.get_marker() for check in checks):
        for task in tasks:
            if marker := _get_task_marker(task):
                tasks_by_marker[marker].append(task)
        futures = (value for value in all_work if isinstance(value, asyncio.Future))
        callbacks = (pair for future in futures for pair in _list_callbacks(future))
        for callback, context in itertools.chain(((timer, timer._context) for timer in timers), callbacks):
            if marker := context.get(_current_marker):
                callbacks_by_marker[marker].append(callback)
        for check in checks:
            if not check.is_block and (marker := check.scope.get_marker()):
                callbacks_by_marker[marker] += _list_ready_callbacks(marker)

    for transaction, scope, is_block, *_ in checks:
        marker = scope.get_marker() or _ScopeMarker()
        new_tasks = _select_active_tasks(tasks_by_marker[marker]) if is_block else tasks_by_marker[marker]
        transaction._check_holders([*new_tasks, *callbacks_by_marker[marker]], is_variable=is_block, frames=frames)

    if attempts:
        all_work = list(filter(_is_pending, all_work))  # This releases the futures, which would count as shared.
        all_work += due_timers
        for transaction in _references.select_usable_objects(attempts, all_work, frames):
            transaction._transaction.invalidate(PENDING_WORK_REASON)


def _list_callbacks(future: Any) -> list[tuple[object, contextvars.Context]]:
    try:
        return future._callbacks or []
    except RuntimeError:  # The constructor of `future` has failed, or is running on another thread.
        return []


def _list_ready_callbacks(marker: _ScopeMarker) -> list[object]:
    """Includes the callbacks that a completed future has moved to the ready queue. Omits due timers."""
    handles = _ready_queue.list_handles(_current_marker, marker)
    return [handle._callback for handle in handles if not isinstance(handle, asyncio.TimerHandle)]


def _is_pending(work: Any) -> bool:
    if type(work) is CoroutineType:
        return not work.cr_running
    return isinstance(work, asyncio.TimerHandle) and getattr(work, "_scheduled", False)


def _get_task_marker(task: "asyncio.Task[Any]") -> _ScopeMarker | None:
    """Python 3.11 has no `Task.get_context`. The context is the first referent of `task` with that type."""
    for value in gc.get_referents(task):
        if type(value) is contextvars.Context:
            return value.get(_current_marker)
    return None


def _get_timers() -> list[Any]:
    """A cancelled timer may remain in the result, but has released its callback and arguments."""
    return getattr(asyncio.get_running_loop(), "_scheduled", [])
