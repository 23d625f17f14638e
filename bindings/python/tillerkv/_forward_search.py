"""Follows the references that application code can use, from objects that are known to be live."""

import asyncio
import collections
import concurrent.futures.thread
import gc
import sys
from collections.abc import Iterable
from types import FrameType, FunctionType, ModuleType
from typing import Any

_MAX_REFERENCE_COUNT = 4000
_CONTAINER_TYPES: tuple[Any, ...] = (list, tuple, dict, set, frozenset, collections.deque)
# These lead to most of the heap, or may be inert; see `_inert_objects`.
_OPAQUE_TYPES = (
    FrameType,
    BaseException,
    asyncio.Future,
    asyncio.Handle,
    asyncio.AbstractEventLoop,
    concurrent.futures.thread._WorkItem,
    ModuleType,
    type,
)


def find_reachable_objects(roots: list[Any], excluded_objects: Iterable[object] = ()) -> dict[int, Any]:
    """Returns the nearest ones by ID. Does not search inside `excluded_objects`."""
    known_ids = {*map(id, roots), *map(id, excluded_objects)}
    uvloop_types = (uvloop.Handle, uvloop.TimerHandle) if (uvloop := sys.modules.get("uvloop.loop")) else ()
    opaque_types = (*_OPAQUE_TYPES, *uvloop_types)
    objects_by_id: dict[int, Any] = {}
    owners, reference_count = collections.deque(roots), 0
    while owners and reference_count < _MAX_REFERENCE_COUNT:
        referents = _list_referents(owners.popleft())
        reference_count += len(referents)
        for value in referents:
            objects_by_id[id(value)] = value
            if id(value) not in known_ids and not issubclass(type(value), opaque_types) and not _is_large(value):
                owners.append(value)
            known_ids.add(id(value))
    return objects_by_id


def _is_large(value: Any) -> bool:
    """Calls no method of a subclass."""
    return issubclass(type(value), _CONTAINER_TYPES) and any(
        issubclass(type(value), base) and base.__len__(value) > _MAX_REFERENCE_COUNT for base in _CONTAINER_TYPES
    )


def _list_referents(owner: Any) -> list[object]:
    if type(owner) is not FunctionType:
        return gc.get_referents(owner)
    named_globals = map(owner.__globals__.get, owner.__code__.co_names)
    return [owner.__closure__, owner.__defaults__, owner.__kwdefaults__, *named_globals]
