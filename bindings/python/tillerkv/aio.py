"""The asyncio interface. Each name means what it means in `tillerkv`, and calls that wait are awaitable.

Cancellation stops the wait. A commit that has been submitted continues, and is applied at most once; awaiting
`commit` on the same transaction again returns its result.
"""

import asyncio
import inspect
import itertools
import weakref
from collections.abc import Awaitable, Callable, Generator, Iterable
from typing import Self, TypeVar, overload

from . import _common, _native
from ._common import DEFAULT_TIMEOUT, Outcome, PathName, Range, Rows

__all__ = ["Database", "Session", "Snapshot", "Transaction", "Watch", "connect"]

_T = TypeVar("_T")


class _Waiters:
    """Wakes the tasks of one event loop when their operations end."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = _native.CompletionQueue()
        self.tokens = itertools.count()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.queue.get_descriptor(), self._wake_tasks)

    def _wake_tasks(self) -> None:
        for token in self.queue.take_tokens():
            future = self.futures.get(token)
            if future is not None and not future.done():
                future.set_result(None)


_waiters_by_loop: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters] = weakref.WeakKeyDictionary()


async def _wait_for(operation: "_native.Operation[_T]") -> _T:
    loop = asyncio.get_running_loop()
    waiters = _waiters_by_loop.get(loop)
    if waiters is None:
        waiters = _waiters_by_loop[loop] = _Waiters(loop)
    token = next(waiters.tokens)
    if operation.subscribe(waiters.queue, token):
        future = waiters.futures[token] = loop.create_future()
        try:
            await future
        finally:
            del waiters.futures[token]
    return operation.wait()


class Watch(_common.WatchBase):
    __slots__ = ()

    async def wait(self) -> int:
        return await _wait_for(self._watch.operation)


class _Reader(_common.ReaderBase):
    __slots__ = ()

    async def get(self, key: bytes) -> bytes | None:
        return await _wait_for(self._get_reader().get(key))

    async def get_many(self, keys: Iterable[bytes]) -> list[bytes | None]:
        return await _wait_for(self._get_reader().get_many(keys))

    async def get_range(self, begin: bytes, end: bytes, limit: int = 0, reverse: bool = False) -> Rows:
        return await _wait_for(self._get_reader().get_range(begin, end, limit, reverse))

    async def read(
        self, keys: Iterable[bytes] = (), ranges: Iterable[Range | tuple[bytes, bytes]] = ()
    ) -> tuple[list[bytes | None], list[Rows]]:
        return await _wait_for(self._get_reader().read(keys, _common.normalize_ranges(ranges)))

    def watch(self, key: bytes, timeout: float = DEFAULT_TIMEOUT) -> Watch:
        return Watch(self._database, self._get_reader().watch(key, timeout))

    def watch_range(self, begin: bytes, end: bytes, timeout: float = DEFAULT_TIMEOUT) -> Watch:
        return Watch(self._database, self._get_reader().watch_range(begin, end, timeout))


class Snapshot(_Reader, _common.SnapshotBase):
    __slots__ = ()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()


class Transaction(_Reader, _common.TransactionBase):
    __slots__ = ()

    async def commit(
        self, client_id: bytes | None = None, sequence: int | None = None, timeout: float | None = None
    ) -> int:
        return await _wait_for(self._start_commit(client_id, sequence, timeout))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        if exception_type is None and not self._was_commit_called:
            await self.commit()


class _TransactionSource(_common.SourceBase):
    __slots__ = ()

    def begin(self, timeout: float = DEFAULT_TIMEOUT) -> Transaction:
        return Transaction(self._database, self._source.begin(timeout))

    @overload
    async def run(self, fn: Callable[[Transaction], Awaitable[_T]], timeout: float = DEFAULT_TIMEOUT) -> _T:
        ...

    @overload
    async def run(self, fn: Callable[[Transaction], _T], timeout: float = DEFAULT_TIMEOUT) -> _T:
        ...

    async def run(self, fn: Callable[[Transaction], Awaitable[_T] | _T], timeout: float = DEFAULT_TIMEOUT) -> _T:
        """`fn` is an `async def` function, or an ordinary one if it only writes."""
        attempt: _native.Transaction | None = self._source.begin_run(timeout)
        while attempt is not None:
            try:
                returned = fn(Transaction(self._database, attempt))
                result: _T = await returned if inspect.isawaitable(returned) else returned
            except Exception:
                attempt = await _wait_for(attempt.finish_attempt(True))
                if attempt is None:
                    raise
                continue
            attempt = await _wait_for(attempt.finish_attempt(False))
        return result


class Session(_TransactionSource, _common.SessionBase):
    __slots__ = ()


class Database(_TransactionSource, _common.DatabaseBase):
    __slots__ = ()

    async def snapshot(
        self, version: int | None = None, allow_stale: bool = False, timeout: float = DEFAULT_TIMEOUT
    ) -> Snapshot:
        return Snapshot(self._database, await _wait_for(self._database.snapshot(version, allow_stale, timeout)))

    async def get_outcome(self, client_id: bytes, sequence: int, timeout: float = DEFAULT_TIMEOUT) -> Outcome:
        version = await _wait_for(self._database.get_outcome(client_id, sequence, timeout))
        return Outcome(version is not None, version)

    async def acknowledge_outcomes(self, client_id: bytes, sequence: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        await _wait_for(self._database.acknowledge_outcomes(client_id, sequence, timeout))

    async def open_session(self, client_id: bytes, timeout: float = DEFAULT_TIMEOUT) -> Session:
        return Session(self._database, await _wait_for(self._database.open_session(client_id, timeout)))

    async def close(self) -> None:
        self._database.close()

    def __await__(self) -> Generator[object, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()


def connect(
    addresses: str | Iterable[str], *, cluster_id: str | None = None, tls_directory: PathName | None = None
) -> Database:
    """Does not wait, so `await` before it is optional."""
    return Database(_common.connect_native(addresses, cluster_id, tls_directory))
