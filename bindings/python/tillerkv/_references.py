"""Finds the coroutine or timer that could use a transaction after its function has returned.

`gc.get_referrers` would traverse the whole heap at each call. journal/caller-mistakes.md compares the options.
"""

import asyncio
import contextvars
import functools
import gc
import sys
import time
import weakref
from collections.abc import Iterable
from types import CoroutineType, FunctionType, ModuleType
from typing import Any

# The longest chain of references that a search follows. A closure adds three: its function, a tuple and a cell.
_MAX_DEPTH = 6
_MAX_CONTAINER_LENGTH = 256
# Bounds the search from the transaction function, which only saves the search of the heap.
_MAX_OBJECT_COUNT = 512
_CONTAINER_TYPES = (list, tuple, dict, set, frozenset)
_OPAQUE_TYPES = (CoroutineType, asyncio.Handle, asyncio.Future, asyncio.AbstractEventLoop, ModuleType, type)
# A function may leave each transaction in a global variable or a reference cycle. After a search without a result, the
# same function with the same number of unknown references is not searched again for this multiple of its duration.
_SEARCH_INTERVAL_FACTOR = 100
_MAX_SEARCH_KEY_COUNT = 1024

_next_search_times: dict[tuple[object, int], float] = {}


def is_held_by_pending_work(reference: weakref.ref[Any], fn: object, results: list[Any], loop_time: float) -> bool:
    """Returns whether an unfinished coroutine, or a timer that expires after `loop_time`, holds the referent.

    It may hold it directly, or through objects that only such work refers to. A shared object does not count, so an
    actor may keep its last transaction in an attribute. `results` holds the result of the transaction function `fn`.
    """
    unknown_count = _count_unknown_references(reference, [fn, results])
    if unknown_count == 0:
        return False
    function = fn.func if isinstance(fn, functools.partial) else fn
    key = (getattr(function, "__code__", type(function)), unknown_count)
    start_time = time.monotonic()
    if start_time < _next_search_times.get(key, start_time):
        return False
    target = reference()
    if _is_reachable_from(_list_pending_work(target, loop_time), target):
        return True
    if len(_next_search_times) >= _MAX_SEARCH_KEY_COUNT:
        _next_search_times.clear()
    _next_search_times[key] = start_time + _SEARCH_INTERVAL_FACTOR * (time.monotonic() - start_time)
    return False


def _count_unknown_references(reference: weakref.ref[Any], roots: list[object]) -> int:
    """Counts the references to the referent that are not reachable from `roots` or the context variables."""
    unknown_count = sys.getrefcount(reference()) - 1
    target = reference()
    if target is None:
        return 0
    visited_ids: set[int] = set()
    values = [*roots, *contextvars.copy_context().values()]
    for _ in range(_MAX_DEPTH):
        referents: list[object] = []
        for value in filter(gc.is_tracked, values):
            if value is target:
                unknown_count -= 1
                if unknown_count == 0:
                    return 0
            elif id(value) not in visited_ids and len(visited_ids) < _MAX_OBJECT_COUNT:
                visited_ids.add(id(value))
                referents += _list_bounded_referents(value)
        values = referents
    return unknown_count


def _list_bounded_referents(value: Any) -> Iterable[object]:
    value_type = type(value)
    if value_type is FunctionType:
        return value.__closure__ or ()
    if issubclass(value_type, _OPAQUE_TYPES) or _is_large_container(value):
        return ()
    return gc.get_referents(value)[:_MAX_CONTAINER_LENGTH]


def _is_large_container(value: Any) -> bool:
    return type(value) in _CONTAINER_TYPES and len(value) > _MAX_CONTAINER_LENGTH


def _list_pending_work(target: object, loop_time: float) -> list[object]:
    """Omits the generations of the garbage collector that are older than `target`."""
    work: list[object] = []
    for generation in range(len(gc.get_count())):
        has_target = False
        for value in gc.get_objects(generation):
            if type(value) is CoroutineType:
                if not value.cr_running:
                    work.append(value)
            elif type(value) is asyncio.TimerHandle:
                if value.when() > loop_time:
                    work.append(value)
            elif value is target:
                has_target = True
        if has_target:
            break
    return work


def _is_reachable_from(owners: list[object], target: object) -> bool:
    """Follows an object's references once `owners`, and the objects followed so far, hold every reference to it."""
    # An entry holds an object and the number of references found. The first measures those of this function itself.
    calibration: list[Any] = [object(), 0]
    own_count = sys.getrefcount(calibration[0])
    entries: dict[int, list[Any]] = {}
    for _ in range(_MAX_DEPTH):
        _count_referents(owners, entries)
        if id(target) in entries:
            return True
        owned_ids = [key for key, entry in entries.items() if sys.getrefcount(entry[0]) - own_count == entry[1]]
        owners = [entries.pop(key)[0] for key in owned_ids]
    return False


def _count_referents(owners: list[object], entries: dict[int, list[Any]]) -> None:
    for value in filter(gc.is_tracked, gc.get_referents(*owners)):
        # An awaited coroutine is among the first owners, and its references must be counted once.
        if type(value) not in (CoroutineType, asyncio.TimerHandle) and not _is_large_container(value):
            entries.setdefault(id(value), [value, 0])[1] += 1
