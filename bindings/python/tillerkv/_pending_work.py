"""Finds the task, coroutine, timer or callback that could use an asyncio transaction after its commit."""

import asyncio
import collections
import contextvars
import functools
import gc
import itertools
import os
import threading
import weakref
from collections.abc import Iterable, Iterator
from types import CoroutineType
from typing import Any, NamedTuple

from . import _loop_handles, _ready_queue, _references, _task_graph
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


class Block(NamedTuple):
    """An `async with` block that has ended."""

    task: "asyncio.Task[Any] | None"
    reader_tasks: set[weakref.ref[Any]]
    # Work from before the block may hold the transaction, so only a context identifies the work of the block.
    was_shared_at_entry: bool
    # False if the variable of the block is the only reference to the transaction.
    has_other_references: bool

    def list_coroutines(self) -> list[Any]:
        return list(_task_graph.iterate_await_chain(self.task and self.task.get_coro()))


class _Check(NamedTuple):
    transaction: TransactionBase
    scope: WorkScope
    # None for the function of `run`.
    block: Block | None
    # The references of `run` itself. This one makes them shared, so that its task does not count as their holder.
    roots: list[object]
    # The coroutines, futures and frames near `roots`, which the search of a large heap can miss.
    nearby_work: list[Any]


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
        _schedule_check(_Check(transaction, scope, None, roots, nearby_work))
        del transaction  # This coroutine must not hold it either.
        await asyncio.sleep(0)


async def check_block_work(transaction: TransactionBase, scope: WorkScope, block: Block) -> None:
    """Invalidates `transaction` within one iteration of the event loop after the return, if work holds it."""
    _check_ready_tasks(transaction, scope, is_variable=True, frames=[])
    # A task may end in its next step, as after a cancellation. Its callbacks then run before the check.
    callbacks = [callback for callback, _ in _iterate_callbacks(_list_ready_owners(scope))]
    if _references.select_held_objects([transaction], callbacks, is_variable=True):
        await asyncio.sleep(0)
    _schedule_check(_Check(transaction, scope, block, [contextvars.copy_context()], []))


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


def _needs_heap_search(check: _Check) -> bool:
    """`run` has traced its references already. The variables of a block are visible only once its task is suspended."""
    if (block := check.block) is None:
        return True
    if block.was_shared_at_entry and not check.scope.get_marker():
        return False
    coroutines = block.list_coroutines()
    reference, reader_tasks = weakref.ref(check.transaction), block.reader_tasks

    def get_root_groups() -> Iterator[list[object]]:
        roots: list[object] = [check.transaction]  # This element stands for the reference of `check`.
        for coroutine in reversed(coroutines):
            # The trace follows a generator by itself.
            roots += gc.get_referents(coroutine) if type(coroutine) is CoroutineType else [coroutine]
        return _iterate_root_groups(reference, roots + check.roots, reader_tasks)

    has_unknown_references = _references.has_unknown_references(reference, get_root_groups, check.nearby_work)
    return has_unknown_references or _references.has_shared_closure(check.transaction, coroutines)


def _has_background_work(check: _Check) -> bool:
    return bool(check.block and check.block.has_other_references and check.scope.get_marker())


def _schedule_check(check: _Check) -> None:
    """The checks of one iteration of the event loop share one traversal of its tasks and timers."""
    loop = asyncio.get_running_loop()
    if loop not in _checks_by_loop:
        loop.call_soon(_run_scheduled_checks, loop, context=contextvars.Context())
    _checks_by_loop.setdefault(loop, []).append(check)


def _run_scheduled_checks(loop: asyncio.AbstractEventLoop) -> None:
    checks = _checks_by_loop.pop(loop)
    try:
        with _check_lock:
            searches = list(filter(_needs_heap_search, checks))
            if searches or any(_has_background_work(check) for check in checks):
                _run_checks(checks, searches)
    except BaseException as error:
        for check in checks:
            check.transaction._transaction.invalidate(f"the check for pending work raised {error!a}")
        raise


def _run_checks(checks: list[_Check], searches: list[_Check]) -> None:
    """Examines the work of each scope. For the checks in `searches`, also examines the work of all other contexts."""
    all_work = _references.list_all_work() if searches else []
    all_work += _references.list_promoted_work([check.scope.heap_mark for check in searches])
    tasks, handles = asyncio.all_tasks(), [*_get_timers(), *_ready_queue.list_all_handles()]
    # The search misses these after `gc.freeze`, and in a large heap.
    all_work += (*tasks, *(task.get_coro() for task in tasks))
    for check in checks:
        all_work += check.nearby_work
        check.nearby_work.clear()
    frames = _references.select_frames(all_work)
    tasks_by_marker, callbacks_by_marker = collections.defaultdict(list), collections.defaultdict(list)
    if any(check.scope.get_marker() for check in checks):
        for task in tasks:
            tasks_by_marker[_get_task_marker(task)].append(task)
    callbacks = []
    for callback, context in itertools.chain(_iterate_callbacks(all_work), _iterate_handle_callbacks(handles)):
        callbacks.append(callback)
        if context and (marker := context.get(_current_marker)):
            callbacks_by_marker[marker].append(callback)
    # Work can have received these transactions only from their blocks, whatever its context.
    blocks = {check.transaction: check.block for check in searches if check.block}
    blocks = {transaction: block for transaction, block in blocks.items() if not block.was_shared_at_entry}
    tasks_by_argument = _references.group_tasks_by_argument(tasks, list(blocks))

    for transaction, scope, block, *_ in checks:
        marker = scope.get_marker() or _ScopeMarker()
        new_tasks = tasks_by_marker[marker] + tasks_by_argument[id(transaction)]
        new_work = (_select_active_tasks(new_tasks) if block else new_tasks) + callbacks_by_marker[marker]
        transaction._check_holders(new_work, is_variable=block is not None, frames=frames)

    held_transactions = _select_captured_transactions(blocks, callbacks, frames)
    if attempts := [check.transaction for check in checks if not check.block]:
        all_work[:] = filter(_is_pending, all_work)  # This releases the futures, which would count as shared.
        held_transactions += _references.select_usable_objects(attempts, all_work + callbacks, frames)
    for transaction in held_transactions:
        transaction._transaction.invalidate(PENDING_WORK_REASON)


def _select_captured_transactions(
    blocks: dict[TransactionBase, Block], callbacks: list[Any], frames: list[object]
) -> list[TransactionBase]:
    """Returns the transactions that `callbacks` hold, or whose variable they share with the block."""
    targets = {key: [key, *_references.list_cells(key, block.list_coroutines())] for key, block in blocks.items()}
    all_targets = list(itertools.chain.from_iterable(targets.values()))
    held_ids = set(map(id, _references.select_captured_objects(all_targets, callbacks, frames)))
    return [transaction for transaction in blocks if not held_ids.isdisjoint(map(id, targets[transaction]))]


def _iterate_callbacks(work: Iterable[Any]) -> Iterator[tuple[Any, contextvars.Context | None]]:
    """Yields the done callbacks of the futures in `work`. A future stores an explicit `context=None` unchanged."""
    for future in work:
        if isinstance(future, asyncio.Future):
            try:
                yield from getattr(future, "_callbacks") or ()
            except RuntimeError:  # The constructor of `future` has failed, or is running on another thread.
                pass


def _iterate_handle_callbacks(handles: list[Any]) -> Iterator[tuple[Any, contextvars.Context]]:
    """Only a timer also counts with its arguments: those of a ready handle can be an abandoned generator."""
    for handle in handles:
        context = _loop_handles.get_context(handle)
        yield _loop_handles.get_callback(handle), context
        if _loop_handles.is_timer(handle):
            yield handle, context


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
