"""Determines which objects refer to a transaction, by following references from known roots.

Nothing here enumerates the heap, or depends on the clock or on the generations of the garbage collector.
journal/caller-mistakes.md compares the options.
"""

import asyncio
import collections
import contextvars
import gc
import inspect
import itertools
import sys
import threading
import weakref
from collections.abc import Iterable, Iterator
from types import CodeType, CoroutineType, FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple, TypeVar

from . import _native

_T = TypeVar("_T")

# The limits of `trace_references`. In a longer container, it follows the newest elements.
_MAX_REFERENCE_COUNT = 4096
_MAX_CONTAINER_LENGTH = 256
_CONTAINER_TYPES: tuple[Any, ...] = (list, tuple, dict, set, frozenset, collections.deque)
_WORK_TYPES = (CoroutineType, asyncio.Future)
_UNTRACED_TYPES = (asyncio.Handle, asyncio.AbstractEventLoop, threading.Timer)
# Every task and timer inherits a context, and a frame object is only the record of a traceback.
_OPAQUE_TYPES = (contextvars.Context, asyncio.Future, FrameType)


class ReferenceTrace(NamedTuple):
    # The references to the target that the roots hold, other than through a coroutine, future or timer.
    reference_count: int
    # The coroutines and futures that the roots refer to.
    work: list[Any]


def count_references(reference: weakref.ref[Any]) -> int:
    return 0 if reference() is None else sys.getrefcount(reference()) - 1


def trace_references(target_id: int, expected_count: int, root_groups: Iterable[Iterable[object]]) -> ReferenceTrace:
    """Follows each of `root_groups` in turn, and then the variables of the modules that they refer to.

    Stops when it has found `expected_count` references to the object with `target_id`.
    """
    reference_count = 0
    remaining_count = _MAX_REFERENCE_COUNT
    work: list[Any] = []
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
                if issubclass(type(value), _WORK_TYPES):
                    work.append(value)
                elif type(value) is FunctionType:
                    global_groups.append([value.__globals__])
                    values += (*(value.__closure__ or ()), value.__defaults__)
                elif issubclass(type(value), ModuleType):
                    global_groups.append(gc.get_referents(value))
                elif len(values) < _MAX_REFERENCE_COUNT:
                    values += filter(gc.is_tracked, _iterate_bounded_referents(value))
            if reference_count >= expected_count or remaining_count == 0:
                return ReferenceTrace(reference_count, work)
    return ReferenceTrace(reference_count, work)


def _iterate_bounded_referents(value: Any) -> Iterator[object]:
    value_type = type(value)
    if not issubclass(value_type, _CONTAINER_TYPES):
        referents = [] if issubclass(value_type, _UNTRACED_TYPES) else gc.get_referents(value)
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
    targets: list[_T], owners: list[Any], *, is_bounded: bool = False, is_variable: bool = False
) -> list[_T]:
    """Returns the `targets` that `owners` refer to, directly or through objects that only they refer to.

    A shared object does not count, so an actor may keep its last transaction in an attribute. With `is_variable`, a
    variable that a closure shares with other code counts.
    """
    if not targets or not owners:
        return []
    return _native.select_held_objects(targets, owners, is_variable, _OPAQUE_TYPES, is_bounded)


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
