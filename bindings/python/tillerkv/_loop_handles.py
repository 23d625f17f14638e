"""Reads the handles of an event loop. asyncio has them in private attributes; uvloop shows them only to `gc`."""

import asyncio
import collections
import contextvars
import gc
from typing import Any

_UVLOOP_MODULE = "uvloop.loop"


def get_ready_queue(loop: asyncio.AbstractEventLoop) -> collections.deque[Any]:
    queue = _find_referent(loop, collections.deque) if _is_uvloop(loop) else getattr(loop, "_ready", None)
    return queue or collections.deque()


def get_timers(loop: asyncio.AbstractEventLoop) -> list[Any]:
    """A cancelled timer may remain in the result, but has released its callback and arguments."""
    if not _is_uvloop(loop):
        return getattr(loop, "_scheduled", [])
    sets = (value for value in gc.get_referents(loop) if type(value) is set)
    return [timer for values in sets if is_timer(next(iter(values), None)) for timer in values]


def is_handle_type(value_type: type) -> bool:
    is_uvloop_type = getattr(value_type, "__module__", None) == _UVLOOP_MODULE
    return hasattr(value_type, "cancelled") if is_uvloop_type else issubclass(value_type, asyncio.Handle)


def is_timer(handle: object) -> bool:
    return hasattr(type(handle), "when")


def get_context(handle: Any) -> contextvars.Context:
    if isinstance(handle, asyncio.Handle):
        context: contextvars.Context = getattr(handle, "_context")
        return context
    return _find_referent(handle, contextvars.Context) or contextvars.Context()


def get_callback(handle: Any) -> object:
    if isinstance(handle, asyncio.Handle):
        return getattr(handle, "_callback")
    return next((value for value in gc.get_referents(handle) if callable(value) and value is not type(handle)), None)


def get_arguments(handle: Any) -> tuple[object, ...]:
    return tuple((handle._args if isinstance(handle, asyncio.Handle) else _find_referent(handle, tuple)) or ())


def _is_uvloop(loop: asyncio.AbstractEventLoop) -> bool:
    return not hasattr(loop, "_ready") and any(base.__module__ == _UVLOOP_MODULE for base in type(loop).__mro__)


def _find_referent(owner: object, referent_type: type) -> Any:
    return next((value for value in gc.get_referents(owner) if type(value) is referent_type), None)
