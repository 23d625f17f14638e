"""Lists the greenlets of gevent that have been spawned since a transaction began, and have yet to start."""

import itertools
import sys
import weakref
from typing import Any

# Orders the spawns and the calls of this module.
_positions = itertools.count()
_greenlets_by_position: dict[int, weakref.ref[Any]] = {}
_has_spawn_callback = False


def _record_spawn(greenlet: Any) -> None:
    position, remove_entry = next(_positions), _greenlets_by_position.pop
    _greenlets_by_position[position] = weakref.ref(greenlet, lambda _: remove_entry(position, None))


def get_spawn_position() -> int:
    """Returns the argument for `list_scheduled_greenlets`. The first call with gevent starts the recording."""
    global _has_spawn_callback
    if not _has_spawn_callback and (greenlet_type := getattr(sys.modules.get("gevent"), "Greenlet", None)):
        greenlet_type.add_spawn_callback(_record_spawn)
        _has_spawn_callback = True
    return next(_positions) if _has_spawn_callback else 0


def list_scheduled_greenlets(first_position: int) -> list[Any]:
    if not _greenlets_by_position:
        return []
    references = filter(None, map(_greenlets_by_position.get, range(first_position, next(_positions))))
    current_greenlet = sys.modules["greenlet"].getcurrent()
    # One that is scheduled or running is true, and one that is suspended has a frame.
    greenlets = [reference() for reference in references]
    return [value for value in greenlets if value and not value.gr_frame and value is not current_greenlet]
