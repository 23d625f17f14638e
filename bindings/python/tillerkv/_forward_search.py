"""Follows the references that application code can use, from objects that are known to be live."""

import asyncio
import collections
import concurrent.futures.thread
import gc
from collections.abc import Iterable
from types import FrameType, FunctionType, ModuleType
from typing import Any

_MAX_OBJECT_COUNT = 4000
_CONTAINER_TYPES = (list, tuple, dict, set, frozenset, collections.deque)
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


def find_reachable_objects(roots: list[Any], excluded_objects: Iterable[object] = ()) -> tuple[dict[int, Any], bool]:
    """Returns them by ID, and False if a size limit has omitted some. Does not search inside `excluded_objects`."""
    known_ids = {*map(id, roots), *map(id, excluded_objects)}
    objects_by_id, owners, is_complete = dict[int, Any](), roots, True
    while owners:
        referents = {id(value): value for owner in owners for value in _list_referents(owner)}
        objects_by_id.update(referents)
        if len(objects_by_id) > _MAX_OBJECT_COUNT:
            return objects_by_id, False
        values = [referents[value_id] for value_id in referents.keys() - known_ids]
        known_ids.update(referents)
        is_complete = is_complete and not any(map(_is_large, values))
        owners = [value for value in values if not issubclass(type(value), _OPAQUE_TYPES) and not _is_large(value)]
    return objects_by_id, is_complete


def _is_large(value: Any) -> bool:
    return type(value) in _CONTAINER_TYPES and len(value) > _MAX_OBJECT_COUNT


def _list_referents(owner: Any) -> list[object]:
    if type(owner) is not FunctionType:
        return gc.get_referents(owner)
    named_globals = map(owner.__globals__.get, owner.__code__.co_names)
    return [owner.__closure__, owner.__defaults__, owner.__kwdefaults__, *named_globals]
