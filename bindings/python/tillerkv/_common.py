"""The value types, and the operations that never wait, which the blocking and asyncio interfaces share."""

import contextlib
import datetime
import functools
import gc
import inspect
import logging
import os
import warnings
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from types import CoroutineType, MethodType
from typing import Any, NamedTuple, Self, TypeVar, cast

from . import _native
from ._cached_snapshot import CachedSnapshot
from ._errors import ClosedError, Error, InvalidArgumentError

DEFAULT_TIMEOUT = 30.0
PENDING_WORK_REASON = (
    "other code still held the transaction at its commit: await each task, timer, callback and thread that uses it. "
    "A function of run or an `async with` block must not return it, or leave it in an attribute, a context variable or "
    "a worker's variable. Code that must keep a handle can use weakref.proxy(tx)"
)

PathName = str | os.PathLike[str]
Rows = list[tuple[bytes, bytes]]

_Method = TypeVar("_Method", bound=Callable[..., object])


class Range(NamedTuple):
    """The arguments of `get_range`, for `read`."""

    begin: bytes
    end: bytes
    limit: int = 0
    reverse: bool = False


class CommitId(NamedTuple):
    client_id: bytes
    sequence: int


class Outcome(NamedTuple):
    """The final outcome of a sequence. `version` is None unless it was committed."""

    is_committed: bool
    version: int | None


class Message(NamedTuple):
    """What a handler of `consume` receives. `attempt_count` includes the current attempt."""

    value: bytes
    message_id: bytes | None
    attempt_count: int


class Statistics(NamedTuple):
    """Totals since `connect`. Resends and validations do not count as commit attempts."""

    commit_attempt_count: int
    commit_count: int
    abort_count: int
    unknown_outcome_count: int
    resend_count: int
    connection_count: int


def connect_native(
    addresses: str | Iterable[str],
    cluster_id: str | None,
    tls_directory: PathName | None,
    cache_memory_bytes: int | None,
) -> _native.Database:
    address_list = addresses if isinstance(addresses, str) else ",".join(addresses)
    return _native.connect(address_list, cluster_id or "", os.fsencode(tls_directory or ""), cache_memory_bytes)


def get_prefix_range(prefix: bytes) -> tuple[bytes, bytes]:
    """Returns `begin` and `end` of the keys that start with `prefix`."""
    return prefix, _native.get_prefix_end(prefix)


def normalize_ranges(ranges: Iterable[Range | tuple[bytes, bytes]]) -> list[Range]:
    return [Range(*arguments) for arguments in ranges]


def normalize_cache_ranges(ranges: Iterable[tuple[bytes, bytes]]) -> list[tuple[bytes, bytes]]:
    pairs = list(ranges)
    for pair in pairs:
        if not isinstance(pair, (tuple, list)) or len(pair) != 2:
            raise TypeError(f"cache_ranges must hold (begin, end) pairs, not {pair!a:.100}")
    return [(begin, end) for begin, end in pairs]


def invalidate_on_error(method: _Method) -> _Method:
    """Makes a refused call of `method` fail the transaction's commit, also if the caller catches the exception."""

    @functools.wraps(method)
    def call_method(self: "ReaderBase", /, *arguments: object, **options: object) -> object:
        try:
            return method(self, *arguments, **options)
        except Exception as error:
            self._record_error(error)
            raise

    return cast(_Method, call_method)


def invalidate_on_argument_error(method: _Method) -> _Method:
    """Like `invalidate_on_error`, for arguments that do not match the signature of the coroutine function `method`."""
    create_coroutine = invalidate_on_error(method)

    @functools.wraps(method)
    async def call_method(self: "ReaderBase", /, *arguments: object, **options: object) -> object:
        return await cast(Any, create_coroutine(self, *arguments, **options))

    return cast(_Method, call_method)


class _CoroutineMethod:
    """Runs `hook` at the call, which `async def` cannot. `inspect` and `mock` see the coroutine function `method`."""

    def __init__(self, hook: Callable[..., None], method: Callable[..., object]) -> None:
        self._hook = hook
        self._method = method
        functools.update_wrapper(self, method)

    def __call__(self, /, *arguments: object, **options: object) -> object:
        with contextlib.suppress(TypeError):  # The coroutine reports arguments that do not match the signature.
            self._hook(*arguments, **options)
        return self._method(*arguments, **options)

    def __get__(self, instance: object, owner: type | None = None) -> object:
        return self if instance is None else MethodType(self, instance)

    def __getattr__(self, name: str) -> object:
        return getattr(self._method, name)

    __class__ = cast(Any, property(lambda self: type(self._method)))


def call_before_coroutine(hook: Callable[..., None]) -> Callable[[_Method], _Method]:
    """Passes the arguments of each call of a coroutine method to `hook`, also if the coroutine never starts."""
    return cast(Callable[..., Any], functools.partial(_CoroutineMethod, hook))


def check_function_result(result: object) -> None:
    if type(result) is CoroutineType:
        result.close()
        raise TypeError("fn returned a coroutine, which would run after the commit: await it, with tillerkv.aio")


def refuse_reachable_attempt(attempt: _native.Transaction, result: object) -> None:
    """Fails the attempt of a function that has returned `result`, and left its transaction reachable."""
    if isinstance(result, (Iterator, AsyncIterator)):
        name = type(result).__name__
        raise TypeError(f"fn returned an object of type {name}, which would run after the commit: use a list")
    attempt.invalidate(PENDING_WORK_REASON)


def suppress_close_error(block_exception_type: type[BaseException] | None) -> contextlib.suppress:
    """An error of `close` must not replace the exception of a `with` block, which may identify a pending commit."""
    return contextlib.suppress(Error) if block_exception_type else contextlib.suppress()


def log_handler_error(queue: bytes, error: Exception) -> None:
    if not isinstance(error, ClosedError):
        logging.getLogger("tillerkv").warning("a handler of queue %a failed", queue, exc_info=error)


class WatchBase:
    __slots__ = ("_database", "_watch")

    def __init__(self, database: _native.Database, watch: "_native.Watch[int]") -> None:
        self._database = database
        self._watch = watch

    def cancel(self) -> None:
        """Ends an unfinished watch with WatchCancelledError, as garbage collection of this object also does."""
        self._watch.cancel()


class ReaderBase:
    # Every object refers to its native database, which closes when the last reference is gone.
    __slots__ = ("_database",)
    _database: _native.Database

    def _get_reader(self) -> _native.Reader:
        raise NotImplementedError

    def _record_error(self, error: Exception) -> None:
        """Receives the exception of a failed call."""


class SnapshotBase(ReaderBase):
    __slots__ = ("_snapshot", "_version")

    def __init__(self, database: _native.Database, snapshot: _native.Snapshot) -> None:
        self._database = database
        self._snapshot: _native.Snapshot | None = snapshot
        self._version = snapshot.get_version()

    @property
    def version(self) -> int:
        return self._version

    def close(self) -> None:
        """Stops keeping the version readable, as garbage collection of this object also does."""
        self._snapshot = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _get_reader(self) -> _native.Reader:
        snapshot = self._snapshot
        if snapshot is None:
            raise ClosedError(f"the snapshot at version {self._version} is closed")
        return snapshot


class TransactionBase(ReaderBase):
    __slots__ = ("_transaction", "_was_commit_called", "_has_ended", "__weakref__")

    def __init__(self, database: _native.Database, transaction: _native.Transaction) -> None:
        self._database = database
        self._transaction = transaction
        self._was_commit_called = False
        # Other code can run between the end of the caller's code and the start of the commit.
        self._has_ended = False

    def __copy__(self) -> "TransactionBase":
        """A second handle would evade the check of reachability."""
        return self

    @property
    def snapshot_version(self) -> int | None:
        """None until a read has chosen the snapshot."""
        return self._transaction.get_snapshot_version() or None

    @property
    def commit_id(self) -> CommitId | None:
        """The identity of the commit; None before it, and for a read-only transaction."""
        commit_id = self._transaction.get_commit_id()
        return CommitId(*commit_id) if commit_id else None

    @invalidate_on_error
    def set(self, key: bytes, value: bytes) -> None:
        self._start_call().set(key, value)

    @invalidate_on_error
    def clear(self, key: bytes) -> None:
        self._start_call().clear(key)

    @invalidate_on_error
    def clear_range(self, begin: bytes, end: bytes) -> None:
        """Clears the keys in [begin, end)."""
        self._start_call().clear_range(begin, end)

    @invalidate_on_error
    def add(self, key: bytes, delta: int) -> None:
        """Adds to a little-endian int64 without reading it. An absent key is 0, and overflow wraps."""
        self._start_call().add(key, delta)

    @invalidate_on_error
    def set_max(self, key: bytes, value: int) -> None:
        """Raises the integer of `add` to `value` without reading it. An absent key takes `value`."""
        self._start_call().set_max(key, value)

    @invalidate_on_error
    def set_min(self, key: bytes, value: int) -> None:
        """Lowers the integer of `add` to `value` without reading it. An absent key takes `value`."""
        self._start_call().set_min(key, value)

    @invalidate_on_error
    def set_annotation(self, annotation: bytes) -> None:
        """Logs up to 256 bytes with the commit's writes. The last call counts."""
        self._start_call().set_annotation(annotation)

    @invalidate_on_error
    def add_read_conflict_range(self, begin: bytes, end: bytes) -> None:
        """Makes the transaction conflict as if it had read [begin, end) at its snapshot, or without reads, by now."""
        self._start_call().add_read_conflict_range(begin, end)

    @invalidate_on_error
    def set_versionstamped_key(self, key: bytes, offset: int, value: bytes) -> None:
        """Sets `key` with its 8 bytes at `offset` replaced by the big-endian commit version.

        This transaction's own reads do not see the row.
        """
        self._start_call().set_versionstamped_key(key, offset, value)

    @invalidate_on_error
    def append_row(self, prefix: bytes, value: bytes) -> None:
        """Sets the key `prefix` + commit version (8 bytes) + index of this call in the transaction (4 bytes).

        The keys under `prefix` then sort in commit order, and concurrent appends never conflict.
        """
        self._start_call().append_row(prefix, value)

    @invalidate_on_error
    def enqueue(
        self,
        queue: bytes,
        value: bytes,
        deliver_at: float | datetime.datetime | None = None,
        message_id: bytes | None = None,
    ) -> None:
        """Adds a message for `consume`, and replaces the pending one with `message_id`. A float is a Unix time."""
        unix_time = deliver_at.timestamp() if isinstance(deliver_at, datetime.datetime) else deliver_at
        _native.enqueue(self._start_call(), queue, value, 0 if unix_time is None else unix_time, message_id)

    @invalidate_on_error
    def cancel_message(self, queue: bytes, message_id: bytes) -> None:
        """Removes the pending message with `message_id`, if there is one."""
        _native.cancel_message(self._start_call(), queue, message_id)

    @invalidate_on_error
    def _start_commit(
        self, client_id: bytes | None, sequence: int | None, timeout: float | None
    ) -> "_native.Operation[int]":
        self._was_commit_called = True
        return self._transaction.commit(client_id, sequence, timeout)

    def _get_reader(self) -> _native.Reader:
        return self._start_call()

    def _start_call(self) -> _native.Transaction:
        if self._has_ended:
            self._transaction.invalidate(PENDING_WORK_REASON)
        return self._transaction

    def _record_error(self, error: Exception) -> None:
        # The C++ client has recorded what it refused itself, and a failure of the cluster is not the caller's mistake.
        if isinstance(error, InvalidArgumentError) or not isinstance(error, Error):
            self._transaction.invalidate(f"an earlier call raised {error!a}")


def _install_unawaited_coroutine_hook() -> None:
    """Invalidates the transactions in the arguments, or their attributes, of a coroutine that is never awaited.

    Such a coroutine is usually destroyed before the transaction's function returns, so no later check can
    find it. CPython reports it only through this function of `warnings`, which still issues its warning.
    """
    hook_name = "_warn_unawaited_coroutine"
    if not hasattr(warnings, hook_name):
        return
    issue_warning = getattr(warnings, hook_name)

    def handle_unawaited_coroutine(coroutine: "CoroutineType[Any, Any, Any]") -> None:
        arguments = list(inspect.getcoroutinelocals(coroutine).values())
        # An attribute is a referent of its object, or of that object's `__dict__`.
        referents = gc.get_referents(*arguments)
        for value in (*arguments, *referents, *gc.get_referents(*referents)):
            if issubclass(type(value), TransactionBase):
                value._transaction.invalidate(f"coroutine {coroutine.__qualname__!a} was never awaited")
        issue_warning(coroutine)

    setattr(warnings, hook_name, handle_unawaited_coroutine)


_install_unawaited_coroutine_hook()


class SourceBase:
    __slots__ = ("_database", "_source", "_is_cached")
    _database: _native.Database
    _is_cached: bool
    _source: _native.Database | _native.Session


class SessionBase(SourceBase):
    __slots__ = ("__weakref__",)
    _source: _native.Session

    def __init__(self, database: _native.Database, session: _native.Session) -> None:
        self._database = database
        self._is_cached = session.has_cache_ranges()
        self._source = session

    @property
    def client_id(self) -> bytes:
        return self._source.get_client_id()

    @property
    def generation(self) -> int:
        return self._source.get_generation()

    @property
    def last_committed_sequence(self) -> int:
        """The highest sequence committed before the session opened, or by this session since; 0 if none."""
        return self._source.get_last_committed_sequence()

    def get_cached_snapshot(self, timeout: float = 1.0) -> CachedSnapshot:
        """Returns the cached rows at one committed version, with the session's later acknowledged commits.

        It is synchronous also in asyncio, and blocks only while the cache is behind; see docs/sessions.md.
        """
        return CachedSnapshot(self._source.get_cached_snapshot(timeout))


class DatabaseBase(SourceBase):
    __slots__ = ("__weakref__",)

    def __init__(self, database: _native.Database) -> None:
        self._database = self._source = database
        self._is_cached = False

    def get_statistics(self) -> Statistics:
        return Statistics(*self._database.get_statistics())
