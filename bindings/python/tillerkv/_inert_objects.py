"""Lists the objects that can keep a reference to a transaction, but run no more code that could use it."""

import asyncio
import concurrent.futures.thread
import sys
from types import FrameType
from typing import Any

from . import _native

_WorkItem = concurrent.futures.thread._WorkItem
_GatheringFuture = getattr(asyncio.tasks, "_GatheringFuture")


class FrameVariables(list[object]):
    """The values of a running frame's variables. Each element stands for the frame's own reference as well."""


def list_inert_objects(generation: int) -> list[object]:
    """Covers the garbage collector's generations through `generation`, which have a frame only after its call."""
    objects: list[object] = []
    types = (FrameType, AttributeError, asyncio.TimerHandle, _WorkItem, _GatheringFuture)
    for value in _native.list_instances(types, generation):
        if isinstance(value, asyncio.TimerHandle):
            # The event loop keeps a cancelled timer, with its context, while an earlier one is pending.
            objects += [value] if getattr(value, "_cancelled", False) else []
        elif isinstance(value, _WorkItem):
            # A thread of a pool releases the arguments only after it has delivered the result.
            objects += [value] if hasattr(value, "future") and value.future.done() else []
        elif isinstance(value, _GatheringFuture):
            # After the first error of a `gather`, its unfinished children keep the results of the others.
            objects += [child for child in getattr(value, "_children", ()) if child.done()] if value.done() else []
        else:
            objects.append(value)
    return objects + _list_idle_worker_variables()


def _list_idle_worker_variables() -> list[object]:
    """In AnyIO 3, a worker keeps its last arguments. Only the thread of its event loop can give it more work."""
    worker_type = getattr(sys.modules.get("anyio._backends._asyncio"), "WorkerThread", None)
    if worker_type is None:
        return []
    variable_lists: list[object] = []
    frame: Any
    for frame in sys._current_frames().values():
        while frame is not None and frame.f_code is not worker_type.run.__code__:
            frame = frame.f_back
        if frame is not None:
            variables = frame.f_locals
            worker = variables["self"]
            if worker.loop is asyncio._get_running_loop() and worker in worker.idle_workers:
                variable_lists.append(FrameVariables(variables.values()))
            if type(variables) is dict:  # Before Python 3.13, the frame keeps this copy.
                variables.clear()
    return variable_lists
