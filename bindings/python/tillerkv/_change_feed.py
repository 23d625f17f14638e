"""What the blocking and the asyncio interface share for `read_changes`."""

import time
from collections.abc import Iterator
from typing import Literal, NamedTuple, Self

from . import _native

# Seconds. The timeout of a read that starts after the deadline, and lets the native module report that.
_MIN_TIMEOUT = 1e-6


class Mutation(NamedTuple):
    """After an "import", read [key, end) at the version of its change."""

    type: Literal["set", "clear", "clear_range", "add", "set_max", "set_min", "import"]
    key: bytes
    value: bytes | None = None  # Of "set".
    end: bytes | None = None  # Of "clear_range" and "import".
    delta: int | None = None  # The operand of "add", "set_max" and "set_min".


class Change(NamedTuple):
    """One commit, clipped to the range of the feed."""

    version: int
    commit_time: float  # Unix time in seconds.
    client_id: bytes
    annotation: bytes
    mutations: list[Mutation]


# The changes, the cursor after them, and whether the feed has ended.
Batch = tuple[list[Change], int, bool]


class ChangeFeedBase:
    """Has one reader at a time. A timeout or a cancellation of that reader loses no change."""

    def __init__(
        self,
        database: _native.Database,
        begin: bytes,
        end: bytes,
        after_version: int,
        until_version: int | None,
        timeout: float,
    ) -> None:
        self._database = database
        self._feed = _native.ChangeFeed(database, begin, end, after_version, until_version)
        self._timeout = timeout
        self._version = self._batch_version = after_version
        self._changes: Iterator[Change] = iter(())
        self._has_ended = False
        self._read: _native.Operation[Batch] | None = None

    @property
    def version(self) -> int:
        """The cursor to store: every change through this version has been yielded. Any thread may read it."""
        return self._version

    def _take_change(self) -> Change | None:
        change = next(self._changes, None)
        self._version = self._batch_version if change is None else change.version
        return change

    def _iterate_reads(self) -> Iterator["_native.Operation[Batch]"]:
        """Yields reads that share one timeout, until the feed ends. The caller passes each to `_finish_read`."""
        timeout, deadline = self._timeout, time.monotonic() + self._timeout
        while not self._has_ended:
            read = self._read = self._read or self._feed.read_batch(timeout, Change, Mutation)
            yield read
            timeout = max(deadline - time.monotonic(), _MIN_TIMEOUT)

    def _finish_read(self, read: "_native.Operation[Batch]", batch: Batch) -> None:
        if self._read is read:
            self._read, self._changes, self._batch_version, self._has_ended = None, iter(batch[0]), batch[1], batch[2]

    def close(self) -> None:
        """Ends the iteration, also for a reader that is waiting. Dropping the last reference does the same."""
        self._read, self._changes, self._batch_version, self._has_ended = None, iter(()), self._version, True
        self._feed.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
