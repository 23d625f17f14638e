"""Finds the task, coroutine, timer or callback that could use an asyncio transaction after its commit."""

import asyncio
import collections
import contextvars
import functools
import gc
import os
import sys
import threading
import weakref
from collections.abc import Iterable, Iterator
from types import CoroutineType, FunctionType, MethodType
from typing import Any, NamedTuple

from . import _loop_handles, _ready_queue, _references, _task_graph
from ._common import PENDING_WORK_REASON, TransactionBase

# A task starts after one iteration of the event loop, and each `gather` or `wait_for` around it adds up to two.
_MAX_TASK_START_ITERATIONS = 4
# A cancellation, or the finalization of asynchronous generators, takes up to three iterations per level of nesting.
_MAX_CLEANUP_ITERATIONS = 256
# The number of the event loop's newest timers whose contexts are traced, which only saves the check of all tasks.
_TRACED_TIMER_COUNT = 256
_FUNCTION_TYPES = (FunctionType, MethodType, functools.partial)


class _ScopeMarker:
    __slots__ = ("__weakref__",)


_current_marker: contextvars.ContextVar[_ScopeMarker] = contextvars.ContextVar("tillerkv_scope")


class WorkScope:
    """Identifies the work that a transaction function or an `async with` block starts: its context has the marker."""

    __slots__ = ("heap_mark", "_marker", "_token")

    def __init__(self) -> None:
        self.heap_mark = _references.create_heap_mark()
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

    def count_marker_references(self) -> int:
        return _references.count_references(self._marker)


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
        context = _loop_handles.get_context(timer)
        if any(value is reference() for value in context.values()):
            yield [context]


def _check_ready_tasks(transaction: TransactionBase, scope: WorkScope, is_variable: bool, frames: list[object]) -> None:
    """Covers the work that can end before a scheduled check, for example with an exception."""
    tasks = _select_active_tasks(_list_ready_owners(scope))
    transaction._check_holders([*tasks, *_references.list_waiting_thread_timers()], is_variable, frames)


def _list_ready_owners(scope: WorkScope) -> list[object]:
    """Returns one element for each callback of `scope` that is ready: its task, if it is the step of one."""
    if not (marker := scope.get_marker()):
        return []
    handles = _ready_queue.list_handles(_current_marker, marker)
    return [getattr(_loop_handles.get_callback(handle), "__self__", None) for handle in handles]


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
    coroutines = _task_graph.iterate_await_chain(check.owner_task and check.owner_task.get_coro())
    cells = _references.list_cells(check.transaction, coroutines)
    # Without a closure, the references to the cell are its frame, `cells`, and the argument of `getrefcount`.
    return not cells or sys.getrefcount(cells[0]) > 3


def _have_only_cancelled_timers(scopes: list[WorkScope]) -> bool:
    """Returns True if cancelled timers, such as that of a finished `wait_for`, own every reference to the markers."""
    reference_count = sum(scope.count_marker_references() for scope in scopes)
    markers = {scope.get_marker() for scope in scopes} - {None}
    timers = [timer for timer in _get_timers() if timer.cancelled()]
    timers = [timer for timer in timers if _loop_handles.get_context(timer).get(_current_marker) in markers]
    return _references.count_held_references(list(markers), timers) == reference_count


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
    """Examines the work of each scope. Only for `run`, also searches the heap for the work of all other contexts."""
    attempts = [check.transaction for check in checks if not check.is_block]
    if not attempts and _have_only_cancelled_timers([check.scope for check in checks]):
        return
    all_work = _references.list_all_work() if attempts else []
    all_work += _references.list_promoted_work([check.scope.heap_mark for check in checks if not check.is_block])
    ready_handles = _ready_queue.list_all_handles()
    tasks, timers = asyncio.all_tasks(), [*_get_timers(), *filter(_loop_handles.is_timer, ready_handles)]
    # The search misses these after `gc.freeze`, and in a large heap.
    all_work += (*tasks, *(task.get_coro() for task in tasks))
    for check in checks:
        all_work += check.nearby_work
        check.nearby_work.clear()
    frames = _references.select_frames(all_work)
    if any(check.scope.get_marker() for check in checks):
        _check_scope_work(checks, tasks, timers, all_work, frames)
    if not attempts:
        return

    # The search from a callback follows no future: that of `gather` refers to the results of its finished children.
    callbacks = [callback for callback, _ in _iterate_callbacks(all_work)]
    callbacks = _select_functions(callbacks + _list_ready_callbacks(ready_handles)) + _list_timer_functions(timers)
    held_transactions = _references.select_captured_objects(attempts, callbacks, frames)
    # This releases the callbacks and the futures, which would count as shared.
    del callbacks
    all_work = [*filter(_is_pending, all_work), *timers]
    for transaction in held_transactions + _references.select_usable_objects(attempts, all_work, frames):
        transaction._transaction.invalidate(PENDING_WORK_REASON)


def _check_scope_work(
    checks: list[_Check], tasks: Iterable[Any], timers: list[Any], all_work: list[Any], frames: list[object]
) -> None:
    """Examines the tasks, timers and callbacks whose context has the marker of one of `checks`."""
    tasks_by_marker, timers_by_marker = collections.defaultdict(list), collections.defaultdict(list)
    callbacks_by_marker = collections.defaultdict(list)
    for task in tasks:
        if marker := _get_task_marker(task):
            tasks_by_marker[marker].append(task)
    for timer in timers:
        if marker := _loop_handles.get_context(timer).get(_current_marker):
            timers_by_marker[marker].append(timer)
    for callback, context in _iterate_callbacks(all_work):
        if context and (marker := context.get(_current_marker)):
            callbacks_by_marker[marker].append(callback)

    for transaction, scope, is_block, *_ in checks:
        marker = scope.get_marker() or _ScopeMarker()
        work: list[Any] = timers_by_marker[marker] + callbacks_by_marker[marker]
        if is_block:
            work += _select_active_tasks(tasks_by_marker[marker])
        else:
            work += tasks_by_marker[marker] + _list_ready_callbacks(_ready_queue.list_handles(_current_marker, marker))
        transaction._check_holders(work, is_variable=is_block, frames=frames)
        functions = _list_timer_functions(timers_by_marker[marker])
        closures = [getattr(function, "__closure__", None) for function in functions if is_block]
        cells = _references.list_cells(transaction, closures)
        transaction._check_holders(functions + cells, is_variable=False)


def _list_ready_callbacks(handles: list[Any]) -> list[Any]:
    """Omits due timers, and the arguments of `handles`, which can be an abandoned generator."""
    return [_loop_handles.get_callback(handle) for handle in handles if not _loop_handles.is_timer(handle)]


def _list_timer_functions(timers: list[Any]) -> list[Any]:
    return _select_functions(map(_loop_handles.get_callback, timers))


def _select_functions(callbacks: Iterable[Any]) -> list[Any]:
    """A function counts even if a variable also refers to it. A shared callable object, such as an actor, does not."""
    return [callback for callback in callbacks if type(callback) in _FUNCTION_TYPES]


def _iterate_callbacks(work: Iterable[Any]) -> Iterator[tuple[Any, contextvars.Context | None]]:
    """Yields the done callbacks of the futures in `work`. A future stores an explicit `context=None` unchanged."""
    for future in work:
        if isinstance(future, asyncio.Future):
            try:
                yield from getattr(future, "_callbacks") or ()
            except RuntimeError:  # The constructor of `future` has failed, or is running on another thread.
                pass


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
    return _loop_handles.get_timers(asyncio.get_running_loop())
