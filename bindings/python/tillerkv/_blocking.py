"""The blocking interface. Every call releases the GIL while it waits."""

import concurrent.futures
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from typing import Any, Self, TypeVar

from . import _common, _native, _references, _submission
from ._common import DEFAULT_TIMEOUT, Outcome, PathName, Range, Rows
from ._errors import Error
from ._run_record import RunRecord

_T = TypeVar("_T")

_MIN_TIMEOUT = 0.001


class Watch(_common.WatchBase):
    """Runs from its creation, and outlives the transaction or snapshot that created it."""

    __slots__ = ()

    def wait(self) -> int:
        """Returns a version at which the watched rows differ. Raises RequestTimeoutError or WatchCancelledError."""
        return self._watch.operation.wait()


class _Reader(_common.ReaderBase):
    __slots__ = ()

    @_common.invalidate_on_error
    def get(self, key: bytes) -> bytes | None:
        """Returns None for an absent key."""
        return self._get_reader().get(key).wait()

    @_common.invalidate_on_error
    def get_many(self, keys: Iterable[bytes]) -> list[bytes | None]:
        """Returns the values in the order of `keys`."""
        return self._get_reader().get_many(list(keys)).wait()

    @_common.invalidate_on_error
    def get_range(self, begin: bytes, end: bytes, limit: int = 0, reverse: bool = False) -> Rows:
        """Returns the first `limit` (0: all) (key, value) pairs of [begin, end), descending if `reverse`."""
        return self._get_reader().get_range(begin, end, limit, reverse).wait()

    @_common.invalidate_on_error
    def read(
        self, keys: Iterable[bytes] = (), ranges: Iterable[Range | tuple[bytes, bytes]] = ()
    ) -> tuple[list[bytes | None], list[Rows]]:
        """Returns the values of `keys` and the rows of each range, in one round trip."""
        return self._get_reader().read(list(keys), _common.normalize_ranges(ranges)).wait()

    @_common.invalidate_on_error
    def watch(self, key: bytes, timeout: float = DEFAULT_TIMEOUT) -> Watch:
        """Reads `key`, and watches for a value that differs from the one that this reader sees.

        If a transaction has written before this call, the watch starts after its commit.
        """
        return Watch(self._database, self._get_reader().watch(key, timeout))

    @_common.invalidate_on_error
    def watch_range(self, begin: bytes, end: bytes, timeout: float = DEFAULT_TIMEOUT) -> Watch:
        """Like `watch`, for the rows of [begin, end)."""
        return Watch(self._database, self._get_reader().watch_range(begin, end, timeout))


class Snapshot(_Reader, _common.SnapshotBase):
    """The state at one version, which stays readable until the snapshot is closed."""

    __slots__ = ()


class Transaction(_Reader, _common.TransactionBase):
    """Reads see the transaction's earlier writes. After a call with an invalid argument, the commit fails.

    As a context manager, it commits when the block ends without an exception and without a call of `commit`.
    """

    __slots__ = ()

    @_common.invalidate_on_error
    def commit(self, client_id: bytes | None = None, sequence: int | None = None, timeout: float | None = None) -> int:
        """Returns the commit version. After UnknownOutcomeError, another call resends the same commit.

        The outcome of a caller-owned `client_id` and `sequence` is kept until `acknowledge_outcomes`.
        """
        return self._start_commit(client_id, sequence, timeout).wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        if exception_type is None and not self._was_commit_called:
            self._check_holders(_references.list_waiting_thread_timers(), is_variable=True)
            self.commit()


class _TransactionSource(_common.SourceBase):
    __slots__ = ()

    def begin(self, timeout: float = DEFAULT_TIMEOUT, *, allow_stale: bool = False) -> Transaction:
        """`timeout` bounds each call on the transaction, in seconds.

        Reads include every commit acknowledged before the first of them. `allow_stale` saves that round trip to the
        leader, and makes the reads provisional until the commit succeeds.
        """
        return Transaction(self._database, self._source.begin(timeout, allow_stale))

    def run(self, fn: Callable[[Transaction], _T], timeout: float = DEFAULT_TIMEOUT) -> _T:
        """Calls `fn`, commits, and repeats both after a decided rejection. Returns the result of the last call.

        The writes of at most one call are applied. If `fn` raises, nothing is written, and the exception propagates
        once its reads are known to be current.
        """
        record = RunRecord()
        try:
            attempt = record.attempt = self._source.begin_run(timeout)
            if self._is_cached:
                attempt.wait_for_turn().wait()
            while True:
                try:
                    result = self._call_function(fn, attempt)
                except Exception:
                    record.has_failed = True
                    next_attempt = attempt.finish_attempt(True).wait()
                    if next_attempt is None:
                        raise
                else:
                    record.has_failed = False
                    next_attempt = attempt.finish_attempt(False).wait()
                    if next_attempt is None:
                        return result
                attempt = next_attempt
        except BaseException as error:
            if record.attempt is not None:
                record.attempt.abandon_run()
                # A signal handler may raise any exception.
                if not isinstance(error, Exception if record.has_failed else Error):
                    record.record_interruption(error)
            raise

    def _call_function(self, fn: Callable[[Transaction], _T], attempt: _native.Transaction) -> _T:
        transaction = Transaction(self._database, attempt)
        result = fn(transaction)
        reference = weakref.ref(transaction)
        del transaction
        _common.check_function_result(result, reference())
        if retained_transaction := reference():
            retained_transaction._check_holders(_references.list_waiting_thread_timers(), is_variable=False)
        return result


class Session(_TransactionSource, _common.SessionBase):
    """One generation of a client ID. Its commits raise SessionFencedError once a newer session has been opened.

    With `cache_ranges`, concurrent calls of `run` and `submit` execute in call order. Each function starts when the
    previous one's commit has been submitted, and sees its writes. As a context manager, the session closes at the end.
    """

    __slots__ = ("_futures", "_process_id")

    def __init__(self, database: _native.Database, session: _native.Session, is_cached: bool) -> None:
        super().__init__(database, session, is_cached)
        # Those of `submit` that are not done.
        self._futures: set[concurrent.futures.Future[Any]] = set()
        self._process_id = os.getpid()

    def submit(
        self, fn: Callable[[Transaction], _T], timeout: float = DEFAULT_TIMEOUT
    ) -> concurrent.futures.Future[_T]:
        """Starts `run(fn, timeout)` without waiting. `fn` runs on one of the library's threads.

        The future can be cancelled until `fn` starts. Its callbacks must not block.
        """
        record, call = RunRecord(), None
        try:
            attempt = record.attempt = self._source.begin_run(timeout)
            run_end = attempt.wait_for_run_end()
            call = _submission.SubmittedCall(attempt, record, lambda attempt: self._call_function(fn, attempt))
            self._futures.add(call.future)
            call.future.add_done_callback(self._futures.discard)
            call.start_call(run_end)
            return call.future
        except BaseException as error:
            if record.attempt is not None:
                record.record_interruption(error)
            if call is not None:
                self._futures.discard(call.future)
            raise

    def wait_until_fenced(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Returns once a newer session has been opened. RequestTimeoutError does not prove that there is none."""
        watch = self._source.watch_fence(timeout)
        try:
            watch.operation.wait()
        finally:
            watch.cancel()

    def close(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Refuses further commits, waits for the pending ones, acknowledges their outcomes, and frees the cache.

        It also waits for the futures of `submit`, and in a cached session for all earlier calls.
        """
        deadline = time.monotonic() + timeout
        # Without a cache, the C++ client would refuse the commits of the calls that are still running.
        closing = self._source.close(timeout) if self._is_cached or not timeout > 0 else None
        if self._futures and self._process_id == os.getpid() and not _submission.is_completion_thread():
            concurrent.futures.wait(self._futures.copy(), min(timeout, threading.TIMEOUT_MAX))
        (closing or self._source.close(max(deadline - time.monotonic(), _MIN_TIMEOUT))).wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        with self._suppress_close_error(exception_type):
            self.close()


class Database(_TransactionSource, _common.DatabaseBase):
    """A thread-safe client. In a forked child it reconnects under new client IDs."""

    __slots__ = ()

    def snapshot(
        self, version: int | None = None, allow_stale: bool = False, timeout: float = DEFAULT_TIMEOUT
    ) -> Snapshot:
        """By default, includes every commit acknowledged before the call. The other two forms need no leader."""
        return Snapshot(self._database, self._database.snapshot(version, allow_stale, timeout).wait())

    def get_outcome(self, client_id: bytes, sequence: int, timeout: float = DEFAULT_TIMEOUT) -> Outcome:
        """Returns the final outcome: an undecided sequence is aborted."""
        version = self._database.get_outcome(client_id, sequence, timeout).wait()
        return Outcome(version is not None, version)

    def acknowledge_outcomes(self, client_id: bytes, sequence: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Discards the outcomes through `sequence` that are of its kind: caller-owned, or assigned by sessions.

        Those sequences can never be committed again. Ignores a sequence above those of the sessions of `client_id`.
        """
        self._database.acknowledge_outcomes(client_id, sequence, timeout).wait()

    def open_session(
        self,
        client_id: bytes,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        cache_ranges: Iterable[tuple[bytes, bytes]] = (),
        pipeline_depth: int | None = None,
    ) -> Session:
        """Fences the older sessions of `client_id`, and loads the (begin, end) pairs of `cache_ranges` into memory.

        A session with `cache_ranges` has up to `pipeline_depth` commits pending; the default is 16.
        """
        ranges = _common.normalize_cache_ranges(cache_ranges)
        opening = self._database.open_session(client_id, timeout, ranges, pipeline_depth)
        try:
            session = opening.operation.wait()
        finally:
            opening.cancel()
        return Session(self._database, session, is_cached=bool(ranges))

    def close(self) -> None:
        """Ends calls in progress with ClosedError, or UnknownOutcomeError for a commit that may take effect.

        It first closes the sessions, for at most 1 s.
        """
        self._database.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


def connect(
    addresses: str | Iterable[str],
    *,
    cluster_id: str | None = None,
    tls_directory: PathName | None = None,
    cache_memory_bytes: int | None = None,
) -> Database:
    """Starts a client for "host:port,host:port,...", without waiting for a connection. One live node is enough.

    `tls_directory` holds ca.crt, tls.crt and tls.key. Its default is TILLERKV_TLS_DIR; without either, TLS is off.
    `cache_memory_bytes` limits the cached rows of all sessions; the default is 1 GiB.
    """
    return Database(_common.connect_native(addresses, cluster_id, tls_directory, cache_memory_bytes))
