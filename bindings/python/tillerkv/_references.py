"""Determines which objects refer to a transaction.

No result depends on the clock. journal/caller-mistakes.md compares the options.
"""

import asyncio
import collections
import contextvars
import functools
import gc
import inspect
import itertools
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import CellType, CodeType, CoroutineType, FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple, TypeVar

from . import _bytecode, _loop_handles, _native

_T = TypeVar("_T")

# The limits of `_trace_references`, which saves the full search. It follows the newest elements of a container.
_MAX_REFERENCE_COUNT = 4096
_MAX_CONTAINER_LENGTH = 256
_CONTAINER_TYPES: tuple[Any, ...] = (list, tuple, dict, set, frozenset, collections.deque)
_WORK_TYPES = (CoroutineType, asyncio.Future)
_WORK_AND_FRAME_TYPES = (*_WORK_TYPES, FrameType)
_UNTRACED_TYPES = (asyncio.AbstractEventLoop, threading.Timer)
# Every task and timer inherits a context, and a frame object is only the record of a traceback.
_INCIDENTAL_TYPES = (contextvars.Context, FrameType)
_OPAQUE_TYPES = (*_INCIDENTAL_TYPES, asyncio.Future)
_SEARCHED_TYPES = (*_WORK_TYPES, asyncio.TimerHandle)
_OLDEST_GENERATION = 2
# These limits keep the duration of a search independent of the application's data. The second is for each coroutine.
_MAX_HEAP_BLOCK_COUNT = 500_000
_MAX_SEARCHED_REFERENCE_COUNT = 65_536


def list_all_work() -> list[Any]:
    """Returns the coroutines, futures and timers of the process, some possibly twice, and recently finished frames."""
    # A concurrent collection moves objects only to a generation that is searched later.
    types = (*_SEARCHED_TYPES, FrameType)
    work = [value for index in range(_OLDEST_GENERATION) for value in _native.list_instances(types, index)]
    return work if _is_heap_large() else work + _get_oldest_work()


class HeapMark(NamedTuple):
    position: _native.HeapPosition
    full_collection_count: int


def create_heap_mark() -> HeapMark:
    return HeapMark(full_collection_count=_count_full_collections(), position=_native.HeapPosition())


def list_promoted_work(marks: list[HeapMark]) -> list[Any]:
    """Returns the work that `list_all_work` omits in a large heap, if it is newer than one of `marks`."""
    if not marks or not _is_heap_large():
        return []
    mark, work = min(marks, key=lambda mark: mark.position.get_sequence()), []
    # A full collection reorders the objects, which invalidates the position.
    if mark.full_collection_count != _count_full_collections():
        mark, references = _replace_heap_mark(_count_full_collections())
        work = _resolve_references(references)
    work += mark.position.list_instances_after(_WORK_AND_FRAME_TYPES)
    return work if mark.full_collection_count == _count_full_collections() else work + _get_oldest_work()


@functools.lru_cache(1)
def _replace_heap_mark(full_collection_count: int) -> tuple[HeapMark, list[weakref.ref[Any]]]:
    """Returns a new mark and all older work. The searches after one full collection share this visit of the heap."""
    mark, generations = create_heap_mark(), range(_OLDEST_GENERATION + 1)
    work = [value for index in generations for value in _native.list_instances(_SEARCHED_TYPES, index)]
    return mark, [weakref.ref(value) for value in work]


def _resolve_references(references: list[weakref.ref[Any]]) -> list[Any]:
    return [value for reference in references if (value := reference()) is not None]


def _is_heap_large() -> bool:
    return sys.getallocatedblocks() > _MAX_HEAP_BLOCK_COUNT


def _count_full_collections() -> int:
    return int(gc.get_stats()[_OLDEST_GENERATION]["collections"])


def _get_oldest_work() -> list[Any]:
    collection_counts = gc.get_count()[_OLDEST_GENERATION], *(stats["collections"] for stats in gc.get_stats()[1:])
    return _resolve_references(_list_oldest_work(collection_counts))


@functools.lru_cache(1)
def _list_oldest_work(collection_counts: tuple[int, ...]) -> list[weakref.ref[Any]]:
    """The oldest generation gains objects only in a collection that changes `collection_counts`."""
    return [weakref.ref(value) for value in _native.list_instances(_SEARCHED_TYPES, _OLDEST_GENERATION)]


def count_references(reference: weakref.ref[Any]) -> int:
    return 0 if reference() is None else sys.getrefcount(reference()) - 1


def has_unknown_references(
    reference: weakref.ref[Any], get_root_groups: Callable[[], Iterable[Iterable[object]]], nearby_work: list[Any]
) -> bool:
    """Returns False if no work can hold the referent, because a trace finds all references to it.

    Adds the coroutines, futures and frames that the trace finds to `nearby_work`.
    """
    expected_count = count_references(reference)
    if (target := reference()) is None:
        return False
    if _trace_references(id(target), expected_count, get_root_groups(), _WORK_TYPES, nearby_work) < expected_count:
        return True
    if not (frames := select_frames(nearby_work)):
        return False
    # A traceback keeps the variables of a finished frame. Work may share them, as a closure does with a cell.
    opaque_types = (*_OPAQUE_TYPES, *_WORK_TYPES)
    expected_count -= len(_native.select_held_objects([target], frames, False, opaque_types, [], [], sys.maxsize))
    return _trace_references(id(target), expected_count, get_root_groups(), _WORK_AND_FRAME_TYPES, []) < expected_count


def list_cells(target: object, owners: Iterable[Any]) -> list[Any]:
    """Returns the cells whose value is `target`. Each element of `owners` is a coroutine, a `__closure__`, or None."""
    return [cell for cell in gc.get_referents(*owners) if type(cell) is CellType and _get_value(cell) is target]


def _get_value(variable: object) -> object:
    return next(iter(gc.get_referents(variable)), None) if type(variable) is CellType else variable


def select_frames(values: Iterable[object]) -> list[object]:
    return [value for value in values if type(value) is FrameType]


def _trace_references(
    target_id: int,
    expected_count: int,
    root_groups: Iterable[Iterable[object]],
    untraced_types: tuple[type, ...],
    nearby_work: list[Any],
) -> int:
    """Follows each of `root_groups` in turn, and then the variables of the modules that they refer to.

    Returns the number of references to the object with `target_id`, other than through `untraced_types`. Stops at
    `expected_count`.
    """
    reference_count = 0
    remaining_count = _MAX_REFERENCE_COUNT
    global_groups: list[list[object]] = []
    # Keeps each object alive, so that its ID stays unique.
    visited: dict[int, object] = {}
    for roots in itertools.chain(root_groups, global_groups):
        values: list[Any] = list(roots)
        for value in filter(gc.is_tracked, values):
            remaining_count -= 1
            if id(value) == target_id:
                reference_count += 1
            elif id(value) not in visited:
                visited[id(value)] = value
                if issubclass(type(value), _WORK_AND_FRAME_TYPES):
                    nearby_work.append(value)
                    if issubclass(type(value), untraced_types):
                        continue
                if type(value) is FunctionType:
                    global_groups.append([value.__globals__])
                    values += (*(value.__closure__ or ()), value.__defaults__)
                elif issubclass(type(value), ModuleType):
                    global_groups.append(gc.get_referents(value))
                elif len(values) < _MAX_REFERENCE_COUNT:
                    values += filter(gc.is_tracked, _iterate_bounded_referents(value))
            if reference_count >= expected_count or remaining_count == 0:
                return reference_count
    return reference_count


def _iterate_bounded_referents(value: Any) -> Iterator[object]:
    value_type = type(value)
    if not issubclass(value_type, _CONTAINER_TYPES):
        is_untraced = issubclass(value_type, _UNTRACED_TYPES) or _loop_handles.is_handle_type(value_type)
        referents = [] if is_untraced else gc.get_referents(value)
        return reversed(referents[-_MAX_CONTAINER_LENGTH:])
    # The methods of the built-in type run no code of a subclass.
    base = next(base for base in _CONTAINER_TYPES if issubclass(value_type, base))
    if value_type is not base and base.__len__(value) <= _MAX_CONTAINER_LENGTH:
        return reversed(gc.get_referents(value))
    try:
        if base is dict:
            elements: Iterable[object] = reversed(dict.values(value))
        elif base is tuple:
            elements = reversed(base.__getitem__(value, slice(-_MAX_CONTAINER_LENGTH, None)))
        else:
            elements = getattr(base, "__reversed__", base.__iter__)(value)
        attributes = [object.__getattribute__(value, "__dict__")] if value_type.__dictoffset__ else []
        return iter([*attributes, *itertools.islice(elements, _MAX_CONTAINER_LENGTH)])
    except RuntimeError:  # Another thread has resized the container.
        return iter(gc.get_referents(value)[-_MAX_CONTAINER_LENGTH:])


def select_held_objects(
    targets: list[_T], owners: list[Any], *, is_variable: bool = False, frames: Iterable[object] = ()
) -> list[_T]:
    """Returns the `targets` that `owners` refer to, directly or through objects that only they refer to.

    A shared object does not count, so an actor may keep its last transaction in an attribute. With `is_variable`, a
    variable that a closure shares with other code counts. The finished ones among `frames` make no object shared.
    """
    if not targets or not owners:
        return []
    return _native.select_held_objects(targets, owners, is_variable, _OPAQUE_TYPES, [], list(frames), sys.maxsize)


def count_held_references(targets: list[_T], owners: list[Any]) -> int:
    """Counts the references to `targets` from `owners`, and from the objects of any type that only they refer to."""
    return len(_native.select_held_objects(targets, owners, False, (), [], [], _MAX_SEARCHED_REFERENCE_COUNT))


def select_captured_objects(targets: list[_T], callbacks: list[Any], frames: list[object]) -> list[_T]:
    """Like `select_held_objects`, but bounded, because `callbacks` may own unrelated data."""
    limit = _MAX_SEARCHED_REFERENCE_COUNT
    return _native.select_held_objects(targets, callbacks, False, _OPAQUE_TYPES, [], frames, limit)


def select_usable_objects(targets: list[_T], work: list[Any], frames: list[object]) -> list[_T]:
    """Like `select_held_objects`, but follows futures, and ignores the previous item of a worker in `Queue.get`."""
    limit = _MAX_SEARCHED_REFERENCE_COUNT
    if not (targets := _native.select_held_objects(targets, work, False, _INCIDENTAL_TYPES, [], frames, limit)):
        return []
    owners: list[Any] = []
    ignored_references: list[object] = []
    for owner in {id(value): value for owner in work for value in _iterate_await_chain(owner)}.values():
        if _is_waiting_for_queue_item(owner):
            owners.append(_list_live_referents(owner))
            ignored_references += gc.get_referents(owner)
        else:
            owners.append(owner)
    return _native.select_held_objects(targets, owners, False, _INCIDENTAL_TYPES, ignored_references, frames, limit)


def _iterate_await_chain(work: Any) -> Iterator[Any]:
    yield work
    while type(work) is CoroutineType and type(work := work.cr_await) is CoroutineType:
        yield work


def _is_waiting_for_queue_item(work: Any) -> bool:
    awaited_coroutines = itertools.islice(_iterate_await_chain(work), 1, None)
    return any(coroutine.cr_code is asyncio.Queue.get.__code__ for coroutine in awaited_coroutines)


def _list_live_referents(coroutine: Any) -> list[object]:
    """Omits the coroutine that `coroutine` awaits, and the variables that it cannot read before it assigns them."""
    if (frame := coroutine.cr_frame) is None:  # It has finished on another thread.
        return []
    code, variables = frame.f_code, frame.f_locals
    dead_names = _bytecode.find_dead_variables(code, frame.f_lasti) & variables.keys()
    dead_keys = [(id(variables[name]), name in code.co_cellvars) for name in dead_names]
    dead_keys.append((id(coroutine.cr_await), False))
    # The frame would keep this copy of its variables. A fourth reference is the application's result of `locals`.
    if sys.getrefcount(variables) <= 3:
        variables.clear()
    referents = []
    for value in gc.get_referents(coroutine):
        is_cell = type(value) is CellType
        key = id(next(iter(gc.get_referents(value)), None) if is_cell else value), is_cell
        if key in dead_keys:
            dead_keys.remove(key)
        else:
            referents.append(value)
    return referents


def list_waiting_thread_timers() -> list[threading.Timer]:
    """Omits a timer whose function has started: it may have signalled its completion already."""
    timers = (thread for thread in threading.enumerate() if isinstance(thread, threading.Timer))
    return [timer for timer in timers if type(timer) is threading.Timer and vars(timer.finished)["_cond"]._waiters]


def list_deferred_work(result: object, transaction: object) -> list[Any]:
    """Returns the iterators and coroutines in `result` if any of them can use `transaction`, and otherwise none."""
    elements = result if isinstance(result, (list, tuple)) else [result]
    work = _native.list_held_iterators([elements, result], _OPAQUE_TYPES)
    if not work or select_held_objects([transaction], work, is_variable=True):
        return work
    # At the top level of `result`, work also counts if it shares the object that holds `transaction`.
    element_ids = set(map(id, elements))
    work = [value for value in work if id(value) in element_ids]
    if any(map(inspect.iscoroutine, work)):
        return work
    return work if _can_reach_object(work, transaction) else []


def _can_reach_object(roots: list[Any], target: object) -> bool:
    """Follows a global variable, or an attribute of a module or class, only if reachable code has its name."""
    names: set[str] = set()
    namespaces: list[Any] = []
    visited: dict[int, object] = {}
    values, previous_count = roots, 0
    while values:
        referents: list[object] = []
        for value in values:
            if id(value) in visited or len(visited) >= _MAX_REFERENCE_COUNT:
                continue
            value_type = type(value)
            if value_type is str:  # It may be an argument of `getattr`.
                names.add(value)
            if value_type is not contextvars.ContextVar and not gc.is_tracked(value):
                continue
            visited[id(value)] = value
            if value_type is contextvars.ContextVar:
                referents.append(value.get(None))
            elif value_type is FunctionType:
                code_names = list(_iterate_names(value.__code__))
                names.update(code_names)
                referents += (*map(value.__globals__.get, code_names), *(value.__closure__ or ()))
                referents += (value.__defaults__, value.__kwdefaults__)
            elif issubclass(value_type, ModuleType):
                namespaces.append(object.__getattribute__(value, "__dict__"))
            elif issubclass(value_type, type):
                namespaces.append(vars(value))
                names.update(name for name in list(vars(value)) if str(name).startswith("__"))
                referents += value.__bases__
            elif not issubclass(value_type, _WORK_TYPES):
                referents += _iterate_bounded_referents(value)
        for namespace in namespaces:
            referents += map(namespace.get, sorted(names.intersection(namespace)))
        if any(value is target for value in referents):
            return True
        if len(visited) + len(names) == previous_count:
            break
        values, previous_count = referents, len(visited) + len(names)
    return False


def _iterate_names(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _iterate_names(constant)
        elif isinstance(constant, str):
            yield constant
