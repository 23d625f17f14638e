"""The synchronous reads of a cached session, which the blocking and asyncio interfaces share."""

from collections.abc import Iterable

from . import _native


class CachedSnapshot:
    """Immutable rows of a session's `cache_ranges`. A read outside them raises InvalidArgumentError."""

    __slots__ = ("_snapshot",)

    def __init__(self, snapshot: _native.CachedSnapshot) -> None:
        self._snapshot = snapshot

    @property
    def version(self) -> int:
        """The rows include every commit through this version, and beyond it only those of the session."""
        return self._snapshot.get_version()

    def get(self, key: bytes) -> bytes | None:
        return self._snapshot.get(key)

    def get_many(self, keys: Iterable[bytes]) -> list[bytes | None]:
        return self._snapshot.get_many(list(keys))

    def get_range(self, begin: bytes, end: bytes, limit: int = 0, reverse: bool = False) -> list[tuple[bytes, bytes]]:
        return self._snapshot.get_range(begin, end, limit, reverse)
