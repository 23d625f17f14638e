"""Determines whether application code can still reach a transaction after its function or block has ended.

Two kinds of references do not count: the local variables of the task that leaves a block, and inert objects, such as
the frames that an exception keeps. Each proof compares reference counts, so a reference that it misses still counts.
"""

import asyncio
import collections
import contextlib
import contextvars
import gc
import inspect
import sys
import time
import weakref
from collections.abc import Awaitable, Callable, Iterator
from types import CoroutineType, FrameType, GeneratorType, ModuleType
from typing import Any

from . import _native
from ._inert_objects import FrameVariables, list_inert_objects

# By generation: the iterations of the event loop before its collection. Cancelled tasks and generators end in them.
_ITERATION_COUNTS = (4, 16, 128)
# Before the last collection, only one of this many iterations tries a proof.
_LATE_PROOF_INTERVAL = 16
# Seconds. A thread releases the arguments of its function only after it has signalled its completion.
_THREAD_DELAYS = (0.001, 0.004, 0.016, 0.064, 0.256)
# These bound the time of a search. A proof that would exceed them fails.
_MAX_OBJECT_COUNT = 100_000
_MAX_QUICK_OBJECT_COUNT = 1000
_OBJECT_COUNT_PER_ROOT = 16
_MAX_SEARCH_DEPTH = 24
_MAX_SEARCH_WIDTH = 64
_CONTAINER_TYPES = (list, tuple, dict, set, frozenset, collections.deque)
_TASK_TYPES = (asyncio.Task, getattr(asyncio.tasks, "_PyTask"))

_RootLister = Callable[[], list[object]]


def wait_for_release(reference: weakref.ref[Any]) -> bool:
    """Returns False if the referent of `reference` stays reachable."""
    for delay in _iterate_delays(reference, list, lambda: False, []):
        if delay is None:
            return False
        if delay:
            time.sleep(delay)
    return True


async def await_release(
    reference: weakref.ref[Any],
    list_roots: _RootLister,
    has_live_holder: Callable[[], bool],
    frames: list[object],
    sleep: Callable[[float], Awaitable[None]],
) -> bool:
    """Like `wait_for_release`. The references of the results of `list_roots` do not count.

    While `has_live_holder` returns True, no proof can hold, so the heap is not visited.
    `frames` are of ended calls, and save a search of the heap for them. This call empties the list.
    """
    delays, results = _iterate_delays(reference, list_roots, has_live_holder, frames), list[float | None]()
    while True:
        # The garbage collector sees the variables of the current task only while it is suspended.
        asyncio.get_running_loop().call_soon(lambda: results.append(next(delays, -1)), context=contextvars.Context())
        await sleep(0)
        delay = results.pop() if results else None
        if delay is None or delay < 0:
            return delay is not None
        if delay:
            await sleep(delay)


def _iterate_delays(
    reference: weakref.ref[Any], list_roots: _RootLister, has_live_holder: Callable[[], bool], frames: list[object]
) -> Iterator[float | None]:
    """Tries the proofs in order of their cost until one holds. Yields the delay before the next, and finally None."""
    if _is_owned_by(reference, list_roots() + frames, _MAX_QUICK_OBJECT_COUNT):
        return
    if _is_inert(reference, list_roots, 1, frames):
        return
    frames.clear()
    for generation, iteration_count in enumerate(_ITERATION_COUNTS):
        delays = (0,) * iteration_count + (_THREAD_DELAYS if generation == 2 else _THREAD_DELAYS[:generation])
        for index, delay in enumerate(delays):
            yield delay
            if generation == 2 and not delay and index % _LATE_PROOF_INTERVAL and reference() is not None:
                continue
            if _is_owned_by(reference, list_roots(), _MAX_QUICK_OBJECT_COUNT):
                return
        if generation == 2 and has_live_holder():
            break
        if _is_inert(reference, list_roots, max(generation, 1), []):
            return
        _collect_garbage(generation)
        if reference() is None or generation > 0 and not has_live_holder() and _search_heap(reference, list_roots):
            return
    yield None


def _collect_garbage(generation: int) -> None:
    """Keeps the unfinished tasks, to which the event loop, and a stream that they read, have only weak references."""
    tasks = [task for task in _native.list_instances(_TASK_TYPES, generation) if not task.done()]
    gc.collect(generation)
    tasks.clear()


def _is_inert(reference: weakref.ref[Any], list_roots: _RootLister, generation: int, frames: list[object]) -> bool:
    roots = list_roots() + frames + list_inert_objects(generation)
    return _is_owned_by(reference, roots, _MAX_QUICK_OBJECT_COUNT + _OBJECT_COUNT_PER_ROOT * len(roots))


def _search_heap(reference: weakref.ref[Any], list_roots: _RootLister) -> bool:
    roots = list_roots() + list_inert_objects(2)
    return _has_only_exempt_holders(reference, roots) or _is_owned_by(reference, roots, _MAX_OBJECT_COUNT)


def _list_await_chain(task: "asyncio.Task[Any] | None") -> list[object]:
    chain: list[object] = []
    awaitable: Any = task and task.get_coro()
    while awaitable is not None and not isinstance(awaitable, asyncio.Future):
        chain.append(awaitable)
        if inspect.iscoroutine(awaitable):
            awaitable = awaitable.cr_await
        elif inspect.isasyncgen(awaitable):
            awaitable = awaitable.ag_await
        elif isinstance(awaitable, GeneratorType):
            awaitable = awaitable.gi_yieldfrom
        elif type(awaitable).__module__ == "builtins":  # Such as the result of `asend`, which wraps its generator.
            awaitable = next(iter(gc.get_referents(awaitable)), None)
        else:
            break
    return chain


def count_references(objects: dict[int, Any], object_id: int) -> int:
    """Omits the reference from `objects`."""
    return sys.getrefcount(objects[object_id]) - 2


def _is_unfinished_work(value: Any) -> bool:
    if issubclass(type(value), asyncio.Future):
        with contextlib.suppress(RuntimeError):  # Its constructor has failed, or is running on another thread.
            return not value.done() and bool(value._callbacks)
    return type(value) is CoroutineType and inspect.getcoroutinestate(value) != inspect.CORO_CLOSED


def _is_owned_by(reference: weakref.ref[Any], roots: list[object], max_object_count: int) -> bool:
    """Searches forward: True if only `roots`, and the objects that only they refer to, refer to the referent."""
    objects: dict[int, Any] = {id(root): root for root in roots}
    counts = collections.Counter(id(value) for root in roots if type(root) is FrameVariables for value in root)
    owned_ids, owners = set(objects), list(objects.values())
    while owners and len(objects) < max_object_count and reference() is not None:
        referents = gc.get_referents(*owners)
        referent_ids = list(map(id, referents))
        objects.update(zip(referent_ids, referents))
        counts.update(referent_ids)
        del referents
        new_ids = [
            object_id
            for object_id in set(referent_ids) - owned_ids
            if count_references(objects, object_id) == counts[object_id] or type(objects[object_id]) is FrameType
        ]
        if id(reference()) in new_ids:
            return True
        owned_ids.update(new_ids)
        owners = [
            value
            for value in map(objects.__getitem__, new_ids)
            if not _is_unfinished_work(value)
            and not (issubclass(type(value), _CONTAINER_TYPES) and len(value) > max_object_count)
        ]
    return reference() is None


def _has_only_exempt_holders(reference: weakref.ref[Any], roots: list[object]) -> bool:
    """Searches backward, up to `roots` and the frames of ended calls, which it adds to `roots`.

    Each step visits the whole heap. The collector reports a frame as a referrer only after its call has ended.
    """
    holders = {id(value): value for value in [reference()]}
    new_ids = list(holders)
    for _ in range(_MAX_SEARCH_DEPTH):
        if reference() is None:
            return True
        arguments = tuple([holders[holder_id] for holder_id in new_ids])
        known_ids = {id(holders), id(arguments), *holders, *map(id, roots)}
        referrers = [value for value in gc.get_referrers(*arguments) if id(value) not in known_ids]
        referrers += _list_adjacent_referrers(holders, known_ids | set(map(id, referrers)))
        roots += [value for value in referrers if type(value) is FrameType]
        new_holders = {id(value): value for value in referrers if type(value) is not FrameType}
        if any(map(_is_live_holder, new_holders.values())) or len(holders) > _MAX_OBJECT_COUNT:
            return False
        holders.update(new_holders)
        del arguments, referrers, new_holders
        counts = collections.Counter(
            map(id, gc.get_referents(*holders.values(), *{id(root): root for root in roots}.values()))
        )
        new_ids = [holder_id for holder_id in holders if count_references(holders, holder_id) != counts[holder_id]]
        if not new_ids or known_ids.issuperset(holders) and known_ids.issuperset(map(id, roots)):
            return not new_ids
        # A visit compares each reference with each argument. The holders of some objects often hold the others too.
        del new_ids[_MAX_SEARCH_WIDTH:]
    return False


def _list_adjacent_referrers(holders: dict[int, Any], known_ids: set[int]) -> list[object]:
    """Returns the further objects between two of `holders`, such as the elements of a list, without a heap visit."""
    candidates = {id(value): value for value in gc.get_referents(*holders.values()) if id(value) not in known_ids}
    return [value for value in candidates.values() if not holders.keys().isdisjoint(map(id, gc.get_referents(value)))]


def _is_live_holder(value: object) -> bool:
    return _is_unfinished_work(value) or type(value) is ModuleType
