"""What the blocking and the asyncio interface share for actor hosts."""

import functools
from collections.abc import Iterable
from typing import Literal, NamedTuple

from . import _native
from ._cached_snapshot import CachedSnapshot
from ._errors import LeaseRecord
from ._ownership import ElementBuffer


class ActorHostEvent(NamedTuple):
    """`actor_id` is None for the kinds that concern the host: "unconfirmed", "confirmed" and "ended"."""

    actor_id: bytes | None
    kind: Literal["deactivated", "written", "unconfirmed", "confirmed", "ended"]


class ActorHostRecord(NamedTuple):
    lease: LeaseRecord
    group_count: int
    is_draining: bool


class ActorHostStatistics(NamedTuple):
    """The last two are totals of the calls that have started, and of those that found their actor's cache loaded."""

    group_count: int
    active_actor_count: int
    pool_size: int
    call_count: int
    cached_call_count: int


def list_strings(strings: Iterable[bytes], name: str) -> list[bytes]:
    if isinstance(strings, (bytes, str)):
        raise TypeError(f"{name} must be a list of bytes, not {type(strings).__name__}")
    return list(strings)


def convert_hosts(hosts: list[tuple[tuple[int, bytes, bytes, bool], int, bool]]) -> list[ActorHostRecord]:
    return [ActorHostRecord(LeaseRecord(*lease), count, is_draining) for lease, count, is_draining in hosts]


class NativeCall:
    """Stands for a native session in one call of `run`."""

    __slots__ = ("begin_run",)

    def __init__(
        self, host: _native.ActorHost, actor_id: bytes, request_id: bytes | None, prefetch: Iterable[bytes]
    ) -> None:
        keys = list_strings(prefetch, "prefetch") if prefetch else []
        self.begin_run = functools.partial(host.begin_run, actor_id, request_id, keys)


class ActorHostBase:
    __slots__ = ("_database", "_host", "_events")

    def __init__(self, database: _native.Database, host: _native.ActorHost) -> None:
        self._database = database
        self._host = host
        # Other iterators continue with the events that an abandoned one has left.
        self._events = ElementBuffer()

    @property
    def lease(self) -> LeaseRecord:
        """The record that `locate_actor` returns for this host's actors."""
        return LeaseRecord(*self._host.get_lease())

    def get_cached_snapshot(self, actor_id: bytes, timeout: float = 1.0) -> CachedSnapshot:
        """See `Session.get_cached_snapshot`. The actor must be active, and the host confirmed."""
        return CachedSnapshot(self._host.get_cached_snapshot(actor_id, timeout))

    def deactivate(self, actor_id: bytes) -> None:
        """Frees the actor's cache once its earlier calls have ended, unless another call follows. Does not wait."""
        self._host.deactivate(actor_id)

    def get_statistics(self) -> ActorHostStatistics:
        return ActorHostStatistics(*self._host.get_statistics())
