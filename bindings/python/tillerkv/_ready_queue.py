"""Reads the queue of the handles that the running event loop is about to call. Other threads may append to it."""

import asyncio
import collections
import contextvars
import weakref
from typing import Any

from ._loop_handles import get_context, get_ready_queue

# Indexing a deque traverses blocks of this length.
_DEQUE_BLOCK_LENGTH = 64


class _HandleIndex:
    """Groups the handles of the queue by the ID of a value in their contexts. Keeps no handle or value alive."""

    def __init__(self) -> None:
        self._entries: collections.deque[tuple[weakref.ref[Any], int]] = collections.deque()
        self.references_by_value_id: dict[int, collections.deque[weakref.ref[Any]]]
        self.references_by_value_id = collections.defaultdict(collections.deque)

    def update_entries(self, queue: collections.deque[Any], variable: contextvars.ContextVar[Any]) -> None:
        """Removes the handles that have left `queue` since the last call, and adds those that were appended."""
        while self._entries and not (queue and self._entries[0][0]() is queue[0]):
            self.references_by_value_id[self._entries.popleft()[1]].popleft()
        new_indexes = range(len(self._entries), len(queue))
        handles = list(queue) if len(new_indexes) * _DEQUE_BLOCK_LENGTH > len(queue) else queue
        for index in new_indexes:
            handle = handles[index]
            reference, value_id = weakref.ref(handle), id(get_context(handle).get(variable))
            self.references_by_value_id[value_id].append(reference)
            self._entries.append((reference, value_id))


# A handle in the queue owns each index, so a closed loop leaves no entry.
_indexes: weakref.WeakValueDictionary[tuple[int, object], _HandleIndex] = weakref.WeakValueDictionary()


def list_handles(variable: contextvars.ContextVar[Any], value: object) -> list[Any]:
    """Returns the handles in whose context `variable` is `value`. The calls of one iteration share one scan."""
    loop = asyncio.get_running_loop()
    if not (queue := get_ready_queue(loop)):
        return []
    key = id(loop), variable
    if (index := _indexes.get(key)) is None:
        index = _indexes[key] = _HandleIndex()
        # Each iteration can append the same I/O handle. The index ends before a repeated one reaches the queue's head.
        loop.call_soon(_indexes.pop, key, index, context=contextvars.Context())
    index.update_entries(queue, variable)
    handles = (reference() for reference in index.references_by_value_id.get(id(value), ()))
    return [handle for handle in handles if handle and get_context(handle).get(variable) is value]


def list_all_handles() -> list[Any]:
    """Includes the due timers, which have left the loop's heap, and the callbacks of completed futures."""
    return list(get_ready_queue(asyncio.get_running_loop()))
