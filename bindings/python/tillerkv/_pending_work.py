"""Finds the task, coroutine, timer or callback that could use an asyncio transaction after its commit."""

import asyncio
import collections
import contextvars
import gc
import inspect
import sys
import weakref
from collections.abc import Iterable, Iterator
from types import CellType, CoroutineType
from typing import Any, NamedTuple

from . import _references, _task_graph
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
    # The coroutines and futures that the function of `run` refers to. None for an `async with` block.
    stored_work: list[Any] | None
    # The references of `run` itself. This one makes them shared, so that its task does not count as their holder.
    roots: list[object]
    # The task of a block whose variable is the only reference to the transaction.
    owner_task: "asyncio.Task[Any] | None" = None


_checks_by_loop: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, list[_Check]] = weakref.WeakKeyDictionary()


async def check_function_work(
    reference: weakref.ref[Any], scope: WorkScope, roots: list[object], reader_tasks: set[weakref.ref[Any]]
) -> None:
    """Invalidates the transaction of a function that has just returned, if work holds it. `roots` may refer to it."""
    if transaction := reference():
        _check_ready_tasks(transaction, scope, is_variable=False)
    del transaction
    for _ in range(_MAX_TASK_START_ITERATIONS):
        await asyncio.sleep(0)
    if _trace_stored_work(reference, roots, reader_tasks) is None:
        return
    for _ in range(_MAX_CLEANUP_ITERATIONS):
        owners = _list_ready_owners(scope)
        if len(_select_active_tasks(owners)) == len(owners):
            break
        del owners  # A finished task must release its exception.
        await asyncio.sleep(0)
    stored_work = _trace_stored_work(reference, roots, reader_tasks)
    if stored_work is not None and (transaction := reference()):
        _schedule_check(_Check(transaction, scope, stored_work, roots))
        del transaction  # This coroutine must not hold it either.
        await asyncio.sleep(0)


def check_block_work(transaction: TransactionBase, scope: WorkScope, has_other_references: bool) -> None:
    """Invalidates `transaction` within one iteration of the event loop, if work that its block started holds it."""
    _check_ready_tasks(transaction, scope, is_variable=True)
    if scope.get_marker():
        _schedule_check(_Check(transaction, scope, None, [], None if has_other_references else asyncio.current_task()))


def _trace_stored_work(
    reference: weakref.ref[Any], roots: list[object], reader_tasks: set[weakref.ref[Any]]
) -> list[Any] | None:
    """Returns None if no work can hold the transaction, because the trace finds all references to it."""
    reference_count = _references.count_references(reference)
    if (transaction := reference()) is None:
        return None
    root_groups = _iterate_root_groups(transaction, roots, reader_tasks)
    trace = _references.trace_references(id(transaction), reference_count, root_groups)
    return trace.work if trace.reference_count < reference_count else None


def _iterate_root_groups(
    transaction: TransactionBase, roots: list[object], reader_tasks: set[weakref.ref[Any]]
) -> Iterator[list[object]]:
    yield [*roots, contextvars.copy_context()]
    # `wait_for` leaves the frames of a failed task in a reference cycle.
    yield [getattr(reference(), "_exception", None) for reference in reader_tasks]
    for timer in reversed(_get_timers()[-_TRACED_TIMER_COUNT:]):
        if any(value is transaction for value in timer._context.values()):
            yield [timer._context]


def _check_ready_tasks(transaction: TransactionBase, scope: WorkScope, is_variable: bool) -> None:
    """Covers the work that can end before a scheduled check, for example with an exception."""
    owners = _list_ready_owners(scope)
    transaction._check_holders([*_select_active_tasks(owners), *_references.list_waiting_thread_timers()], is_variable)


def _list_ready_owners(scope: WorkScope) -> list[object]:
    """Returns one element for each callback of `scope` that is ready: its task, if it is the step of one."""
    if not (marker := scope.get_marker()):
        return []
    handles: Iterable[Any] = getattr(asyncio.get_running_loop(), "_ready", collections.deque()).copy()
    callbacks = (handle._callback for handle in handles if handle._context.get(_current_marker) is marker)
    return [getattr(callback, "__self__", None) for callback in callbacks]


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
    if check.stored_work is None and not check.scope.get_marker():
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
            _run_checks(required_checks)
    except BaseException as error:
        for check in checks:
            check.transaction._transaction.invalidate(f"the check for pending work raised {error!a}")
        raise


def _run_checks(checks: list[_Check]) -> None:
    tasks, timers = asyncio.all_tasks(), _get_timers()
    tasks_by_marker, timers_by_marker = collections.defaultdict(list), collections.defaultdict(list)
    if any(check.scope.get_marker() for check in checks):
        for task in tasks:
            if marker := _get_task_marker(task):
                tasks_by_marker[marker].append(task)
        for timer in timers:
            if marker := timer._context.get(_current_marker):
                timers_by_marker[marker].append(timer)

    other_work, attempts = list(timers), []
    for transaction, scope, stored_work, *_ in checks:
        marker = scope.get_marker() or _ScopeMarker()
        if stored_work is None:
            block_work = [*_select_active_tasks(tasks_by_marker[marker]), *timers_by_marker[marker]]
            transaction._check_holders(block_work, is_variable=True)
            continue
        new_work = [*tasks_by_marker[marker], *timers_by_marker[marker]]
        for value in stored_work:
            if isinstance(value, CoroutineType):
                (other_work if inspect.getcoroutinestate(value) != inspect.CORO_CREATED else new_work).append(value)
            else:
                new_work += (call for call, context in value._callbacks or () if context.get(_current_marker) is marker)
        transaction._check_holders(new_work, is_variable=False)
        attempts.append(transaction)

    # An older task may own all the data of the application, so this traversal is bounded.
    if held_attempts := _references.select_held_objects(attempts, [*other_work, *tasks], is_bounded=True):
        # An idle worker still has its previous item in a variable.
        other_work += (task for task in tasks if not _is_waiting_for_queue_item(task))
        for transaction in _references.select_held_objects(held_attempts, other_work, is_bounded=True):
            transaction._transaction.invalidate(PENDING_WORK_REASON)


def _get_task_marker(task: "asyncio.Task[Any]") -> _ScopeMarker | None:
    """Python 3.11 has no `Task.get_context`. The context is the first referent of `task` with that type."""
    for value in gc.get_referents(task):
        if type(value) is contextvars.Context:
            return value.get(_current_marker)
    return None


def _get_timers() -> list[Any]:
    """A cancelled timer may remain in the result, but has released its callback and arguments."""
    return getattr(asyncio.get_running_loop(), "_scheduled", [])


def _is_waiting_for_queue_item(task: "asyncio.Task[Any]") -> bool:
    coroutine: object = task.get_coro()
    while isinstance(coroutine, CoroutineType):
        if coroutine.cr_code is asyncio.Queue.get.__code__:
            return True
        coroutine = coroutine.cr_await
    return False
