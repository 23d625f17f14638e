"""The blocking interface. Every call releases the GIL while it waits."""

import concurrent.futures
import functools
import inspect
import math
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Self, TypeVar, cast

from . import _actor_hosts, _common, _native, _ownership, _pending_work, _reachability, _submission
from ._actor_hosts import ActorHostEvent, ActorHostRecord
from ._call_group import CallGroup, manual_leases, process_calls
from ._change_feed import Change, ChangeFeedBase
from ._common import DEFAULT_TIMEOUT, Outcome, PathName, Range, Rows
from ._errors import Error, LeaseRecord
from ._interruption import ActiveRun
from ._ownership import Renewal, SessionEventKind, SessionRequests
from ._run_record import RunRecord, attach_record
from ._scheduled_greenlets import get_spawn_position
from ._scheduler import wait_for

_T = TypeVar("_T")

# By thread and call: the source of each blocking `run` that is in progress, and its first attempt once that exists.
_running_sources: dict[tuple[int, ActiveRun], tuple["_TransactionSource", list[_native.Transaction]]] = {}
# By thread and consumer: the source of each `consume` that is handling a claim, and that claim.
_running_claims: dict[tuple[int, _native.QueueConsumer], tuple["_TransactionSource", bytes]] = {}


class Watch(_common.WatchBase):
    """Runs from its creation, and outlives the transaction or snapshot that created it."""

    __slots__ = ()

    def wait(self) -> int:
        """Returns a version at which the watched rows differ. Raises RequestTimeoutError or WatchCancelledError."""
        return wait_for(self._watch.operation)


class _RowIterator(Iterator[tuple[bytes, bytes]]):
    """Unlike a generator, it repeats an error instead of ending, and continues after an interrupted wait."""

    __slots__ = ("_reader", "_pages", "_page", "_rows")

    def __init__(self, reader: "_Reader", pages: _native.RangeIterator) -> None:
        self._reader = reader
        self._pages = pages
        self._page: _native.Operation[Rows] | None = None
        self._rows: Iterator[tuple[bytes, bytes]] = iter(())

    def __next__(self) -> tuple[bytes, bytes]:
        while (row := next(self._rows, None)) is None:
            self._reader._get_reader()
            if self._page is None and not self._pages.has_next_page():
                raise StopIteration
            page = self._page = self._page or self._pages.read_page()
            rows = wait_for(page)
            self._rows, self._page = iter(rows), None
        return row


class _Reader(_common.ReaderBase):
    __slots__ = ()

    @_common.invalidate_on_error
    def get(self, key: bytes, *, snapshot: bool = False) -> bytes | None:
        """Returns None for an absent key. With `snapshot`, this and the other reads cause no conflict."""
        return wait_for(self._get_reader().get(key, snapshot))

    @_common.invalidate_on_error
    def get_many(self, keys: Iterable[bytes], *, snapshot: bool = False) -> list[bytes | None]:
        """Returns the values in the order of `keys`."""
        return wait_for(self._get_reader().get_many(list(keys), snapshot))

    @_common.invalidate_on_error
    def get_range(
        self, begin: bytes, end: bytes, limit: int = 0, reverse: bool = False, *, snapshot: bool = False
    ) -> Rows:
        """Returns the first `limit` (0: all) (key, value) pairs of [begin, end), descending if `reverse`."""
        return wait_for(self._get_reader().get_range(begin, end, limit, reverse, snapshot))

    @_common.invalidate_on_error
    def read(
        self, keys: Iterable[bytes] = (), ranges: Iterable[Range | tuple[bytes, bytes]] = (), *, snapshot: bool = False
    ) -> tuple[list[bytes | None], list[Rows]]:
        """Returns the values of `keys` and the rows of each range, in one round trip."""
        return wait_for(self._get_reader().read(list(keys), _common.normalize_ranges(ranges), snapshot))

    @_common.invalidate_on_error
    def iterate_range(
        self, begin: bytes, end: bytes, reverse: bool = False, *, snapshot: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        """Yields the rows of [begin, end) in bounded memory. They may lack the writes that follow this call."""
        return _RowIterator(self, self._get_reader().iterate_range(begin, end, reverse, snapshot))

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

    __slots__ = ("_spawn_position",)

    def __init__(self, database: _native.Database, transaction: _native.Transaction) -> None:
        super().__init__(database, transaction)
        self._spawn_position = get_spawn_position()

    @_common.invalidate_on_error
    def commit(self, client_id: bytes | None = None, sequence: int | None = None, timeout: float | None = None) -> int:
        """Returns the commit version. After UnknownOutcomeError, another call resends the same commit.

        The outcome of a caller-owned `client_id` and `sequence` is kept until `acknowledge_outcomes`.
        """
        if not self._was_commit_called:
            _pending_work.check_thread_timers(self)
            _pending_work.check_scheduled_greenlets(self, self._spawn_position)
        return wait_for(self._start_commit(client_id, sequence, timeout))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        if exception_type is None and not self._was_commit_called:
            self.commit()


class _TransactionSource(_common.SourceBase):
    __slots__ = ()
    _calls: CallGroup

    def begin(self, timeout: float = DEFAULT_TIMEOUT, *, allow_stale: bool = False) -> Transaction:
        """`timeout` bounds each call on the transaction, in seconds.

        Reads include every commit acknowledged before the first of them. `allow_stale` saves that round trip to the
        leader, and makes the reads provisional until the commit succeeds.
        """
        return Transaction(self._database, self._source.begin(timeout, allow_stale))

    def run(
        self, fn: Callable[[Transaction], _T], timeout: float = DEFAULT_TIMEOUT, *, record: RunRecord | None = None
    ) -> _T:
        """Calls `fn`, commits, and repeats both after a decided rejection. Returns the result of the last call.

        The writes of at most one call are applied. If `fn` raises, nothing is written, and the exception propagates
        once its reads are known to be current. `record` receives the outcome, however the call ends.
        """
        attempt, has_failed, run = None, False, ActiveRun()
        key, attempts = (threading.get_ident(), run), list[_native.Transaction]()
        try:
            _running_sources[key] = self, attempts
            # This executes no bytecode between `begin_run` and the append, so no signal handler can run there.
            attempts.extend(map(self._source.begin_run, [timeout]))
            attempt = attempts[0]
            if record is not None:
                attach_record(record, attempt)
            if self._is_cached:
                wait_for(attempt.wait_for_turn())
            while True:
                try:
                    result = self._call_function(fn, attempt)
                except Exception:
                    has_failed = True
                    next_attempt = wait_for(attempt.finish_attempt(True))
                    if next_attempt is None:
                        raise
                else:
                    has_failed = False
                    next_attempt = wait_for(attempt.finish_attempt(False))
                    if next_attempt is None:
                        return result
                attempt = next_attempt
        except BaseException as error:
            if attempt is None and attempts:
                attempt = attempts[0]
            if attempt is not None:
                attempt.abandon_run()
            # A signal handler may raise any exception.
            if record is not None or not isinstance(error, Exception if has_failed else Error):
                run.interrupt_run(attempt, error)
            raise
        finally:
            run.finish_run()
            _running_sources.pop(key, None)

    def consume(
        self,
        queue: bytes,
        handler: Callable[[Transaction, _common.Message], object],
        timeout: float = DEFAULT_TIMEOUT,
        *,
        max_attempts: int = 5,
    ) -> None:
        """Runs `handler(tx, message)` for each message that is due, and removes it in the same commit, until `close`.

        `timeout` bounds each attempt. After `max_attempts` failures, a message moves to the queue `queue + b"/dead"`.
        """

        def handle_claim(claim: bytes, tx: Transaction) -> object:
            try:
                fields = wait_for(consumer.take_message(tx._transaction, claim))
                return fields and handler(tx, _common.Message(*fields))
            except KeyboardInterrupt:
                consumer.release_claim(claim)  # Before the run ends, so that the attempt does not count.
                raise

        if not callable(handler) or inspect.iscoroutinefunction(handler):
            raise TypeError(f"handler must be a function without `async`, not {handler!r:.100}")
        consumer = _native.QueueConsumer(self._source, queue, max_attempts, 1, timeout)
        key = threading.get_ident(), consumer
        try:
            while claims := wait_for(consumer.claim_messages()):
                try:
                    _running_claims[key] = self, claims[0]
                    self.run(functools.partial(handle_claim, claims[0]), timeout)
                except Exception as error:
                    _common.log_handler_error(queue, error)
                    wait_for(consumer.release_claim(claims[0]))
                del _running_claims[key]
        finally:
            _running_claims.pop(key, None)
            consumer.stop_claims()

    def _call_function(self, fn: Callable[[Transaction], _T], attempt: _native.Transaction) -> _T:
        transaction = Transaction(self._database, attempt)
        result = fn(transaction)
        transaction._has_ended = True
        reference = weakref.ref(transaction)
        del transaction
        _common.check_function_result(result)
        if reference() is not None and not _reachability.wait_for_release(reference):
            _common.refuse_reachable_attempt(attempt, result)
        return result

    def _abandon_enclosing_runs(self) -> None:
        _abandon_runs_of_thread(lambda source: self._calls in source._calls.lineage)


def _abandon_runs_of_thread(is_closing: Callable[[_TransactionSource], bool]) -> None:
    """A `run` cannot finish while its own function, or a signal handler on its thread, is waiting in `close`."""
    for (thread_id, consumer), (source, claim) in _running_claims.copy().items():
        if thread_id == threading.get_ident() and is_closing(source):
            consumer.release_claim(claim)  # Before the run ends, so that the attempt does not count.
    for (thread_id, _), (source, attempts) in _running_sources.copy().items():
        if attempts and thread_id == threading.get_ident() and is_closing(source):
            attempts[0].abandon_run()


class _SubmittingSource(_TransactionSource):
    __slots__ = ()

    def submit(
        self, fn: Callable[[Transaction], _T], timeout: float = DEFAULT_TIMEOUT, *, record: RunRecord | None = None
    ) -> concurrent.futures.Future[_T]:
        """Starts `run` without waiting. `fn` runs on one of the library's threads.

        The future can be cancelled until `fn` starts. Its callbacks must not block.
        """
        attempt, run = None, ActiveRun()
        try:
            attempt = self._source.begin_run(timeout)
            if record is not None:
                attach_record(record, attempt)
            return _submission.SubmittedCall(
                attempt, self._calls, lambda attempt: self._call_function(fn, attempt)
            ).start_call()
        except BaseException as error:
            run.interrupt_run(attempt, error)
            raise
        finally:
            run.finish_run()


class Session(_SubmittingSource, _common.SessionBase):
    """One generation of a client ID. Its commits raise SessionFencedError once a newer session has been opened.

    With `cache_ranges`, concurrent calls of `run` and `submit` execute in call order. Each function starts when the
    previous one's commit has been submitted, and sees its writes. As a context manager, the session closes at the end.
    """

    __slots__ = ("_calls", "_lease")

    def __init__(self, database: _native.Database, database_calls: CallGroup, session: _native.Session) -> None:
        super().__init__(database, session)
        self._calls = CallGroup(database_calls)
        self._lease: OwnerLease | None = None

    def wait_until_fenced(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Returns once a newer session has been opened. RequestTimeoutError does not prove that there is none."""
        watch = self._source.watch_fence(timeout)
        try:
            wait_for(watch.operation)
        finally:
            watch.cancel()

    def close(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Refuses further calls, waits for the earlier ones, acknowledges their outcomes, and frees the cache.

        Logs each failure of `submit` that nobody has retrieved. Raises an ExceptionGroup if its future was discarded.
        """
        self._close(timeout, can_raise=True)

    def _close(self, timeout: float, can_raise: bool) -> None:
        self._abandon_enclosing_runs()
        wait_for(self._source.close(timeout))
        self._calls.wait_for_calls()
        self._calls.report_failures(can_raise)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        with _common.suppress_close_error(exception_type):
            self._calls.wait_for_calls()  # Their timeouts may exceed that of `close`.
            self._close(DEFAULT_TIMEOUT, can_raise=exception_type is None)


class Stream(_ownership.StreamBase[_T]):
    """An iterator whose elements arrive over time. It can continue after RequestTimeoutError."""

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> _T:
        try:
            while not self._is_closed:
                if (element := self._take_element()) is not None:
                    return element
                with self._start_read() as read:
                    if not self._finish_read(read, wait_for(read.operation)) and not self._buffer.elements:
                        break
        except BaseException:
            del self  # A stored exception must not keep the stream open.
            raise
        raise StopIteration


class ChangeFeed(ChangeFeedBase):
    """The commits of a key range. It can continue after RequestTimeoutError."""

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Change:
        if change := self._take_change():
            return change
        for read in self._iterate_reads():
            try:
                self._finish_read(read, wait_for(read))
            except Error:
                self._read = None
                raise
            if change := self._take_change():
                return change
        raise StopIteration


class OwnerLease(_ownership.OwnerLeaseBase):
    """Its end fences all the sessions that it owns, in one commit. Its database keeps it until `close`."""

    __slots__ = ()

    def wait_until_ended(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """RequestTimeoutError does not prove that the lease is live."""
        watch = self._lease.watch_end(timeout)
        try:
            wait_for(watch.operation)
        finally:
            watch.cancel()

    def wait_until_unconfirmed(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Returns when `is_confirmed` is false. Unlike `wait_until_ended`, it needs no connection."""
        watch = self._lease.watch_confirmation(timeout)
        try:
            wait_for(watch.operation)
        finally:
            watch.cancel()

    def close(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Ends the lease, which keeps its sessions until they are claimed."""
        _abandon_runs_of_thread(lambda source: isinstance(source, Session) and source._lease is self)
        wait_for(self._lease.close(timeout))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        with _common.suppress_close_error(exception_type):
            self.close()


class _ActorCall(_SubmittingSource):
    """The source of one call of an actor host."""

    __slots__ = ("_calls",)

    def __init__(self, host: "ActorHost", actor_id: bytes, request_id: bytes | None, prefetch: Iterable[bytes]) -> None:
        self._database, self._calls, self._is_cached = host._database, host._calls, True
        self._source = cast(Any, _actor_hosts.NativeCall(host._host, actor_id, request_id, prefetch))


def _call_once(fn: Callable[[Transaction], _T], tx: Transaction) -> _T:
    is_stored, stored_result = wait_for(_native.find_request_result(tx._transaction))
    if is_stored:
        return cast(_T, stored_result)
    result = fn(tx)
    _common.check_function_result(result)
    _native.store_request_result(tx._transaction, result)
    return result


def _wrap_request(fn: Callable[[Transaction], _T]) -> Callable[[Transaction], _T]:
    return lambda tx: _call_once(fn, tx)


class ActorHost(_actor_hosts.ActorHostBase):
    """Runs the calls of the actors that this process owns. Its database keeps it until `close`."""

    __slots__ = ("_calls",)

    def __init__(self, database: _native.Database, database_calls: CallGroup, host: _native.ActorHost) -> None:
        super().__init__(database, host)
        self._calls = CallGroup(database_calls)

    def run(
        self,
        actor_id: bytes,
        fn: Callable[[Transaction], _T],
        timeout: float = DEFAULT_TIMEOUT,
        *,
        request_id: bytes | None = None,
        prefetch: Iterable[bytes] = (),
        record: RunRecord | None = None,
    ) -> _T:
        """Like `run` of a cached session. Raises NotOwnerError if another host has the actor.

        With `request_id`, the call takes effect at most once, and `fn` must return None or up to 1,024 bytes.
        The keys of `prefetch` are read while the actor's earlier calls run.
        """
        function = fn if request_id is None else _wrap_request(fn)
        return _ActorCall(self, actor_id, request_id, prefetch).run(function, timeout, record=record)

    def submit(
        self,
        actor_id: bytes,
        fn: Callable[[Transaction], _T],
        timeout: float = DEFAULT_TIMEOUT,
        *,
        request_id: bytes | None = None,
        prefetch: Iterable[bytes] = (),
        record: RunRecord | None = None,
    ) -> concurrent.futures.Future[_T]:
        """Starts `run` without waiting; see `Session.submit`."""
        function = fn if request_id is None else _wrap_request(fn)
        return _ActorCall(self, actor_id, request_id, prefetch).submit(function, timeout, record=record)

    def read_events(self, timeout: float = math.inf) -> Stream[ActorHostEvent]:
        """Ends after `close`. Equal unread events coalesce. `timeout` bounds the wait for each."""
        return Stream(self._database, self._host.read_events(), timeout, ActorHostEvent._make, self._events)

    def drain(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Lets the other hosts take all actors, for good. Returns when it owns none, or all hosts are draining."""
        wait_for(self._host.drain(timeout))

    def close(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Drains, refuses further calls, waits for the earlier ones, and ends the lease; see `Session.close`."""
        self._close(timeout, can_raise=True)

    def _close(self, timeout: float, can_raise: bool) -> None:
        _abandon_runs_of_thread(lambda source: source._calls is self._calls)
        wait_for(self._host.close(timeout))
        self._calls.wait_for_calls()
        self._calls.report_failures(can_raise)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        with _common.suppress_close_error(exception_type):
            self._calls.wait_for_calls()  # The drain would fail those that have not started.
            self._close(DEFAULT_TIMEOUT, can_raise=exception_type is None)


class Database(_TransactionSource, _common.DatabaseBase):
    """A thread-safe client. In a forked child it reconnects under new client IDs."""

    __slots__ = ("_calls", "_sessions")

    def __init__(self, database: _native.Database) -> None:
        super().__init__(database)
        self._calls = CallGroup(process_calls)
        self._sessions = _ownership.SessionTable(functools.partial(Session, database, self._calls))

    def snapshot(
        self, version: int | None = None, allow_stale: bool = False, timeout: float = DEFAULT_TIMEOUT
    ) -> Snapshot:
        """By default, includes every commit acknowledged before the call. The other two forms need no leader."""
        return Snapshot(self._database, wait_for(self._database.snapshot(version, allow_stale, timeout)))

    def read_changes(
        self, begin: bytes, end: bytes, after_version: int, until_version: int | None = None, timeout: float = math.inf
    ) -> ChangeFeed:
        """Yields each commit in (after_version, until_version] that wrote in [begin, end), once and in version order.

        Raises TransactionTooOldError if the log no longer holds the next one. `timeout` bounds the wait for each.
        """
        return ChangeFeed(self._database, begin, end, after_version, until_version, timeout)

    def get_outcome(self, client_id: bytes, sequence: int, timeout: float = DEFAULT_TIMEOUT) -> Outcome:
        """Returns the final outcome: an undecided sequence is aborted."""
        version = wait_for(self._database.get_outcome(client_id, sequence, timeout))
        return Outcome(version is not None, version)

    def acknowledge_outcomes(self, client_id: bytes, sequence: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Discards the outcomes through `sequence` that are of its kind: caller-owned, or assigned by sessions.

        Those sequences can never be committed again. Ignores a sequence above those of the sessions of `client_id`.
        """
        wait_for(self._database.acknowledge_outcomes(client_id, sequence, timeout))

    def delete_client(self, client_id: bytes, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Fences the session of `client_id`, discards its outcomes, and removes the ID from the system rows.

        Afterwards only a new session can commit under it. After UnknownOutcomeError, call it again.
        """
        deletion = self._database.delete_client(client_id, timeout)
        try:
            wait_for(deletion.operation)
        finally:
            deletion.cancel()

    def open_session(
        self,
        client_id: bytes,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        cache_ranges: Iterable[tuple[bytes, bytes]] = (),
        pipeline_depth: int | None = None,
        lease: OwnerLease | None = None,
        expected_owner: int | None = None,
    ) -> Session:
        """Fences the older sessions of `client_id`, and loads the (begin, end) pairs of `cache_ranges` into memory.

        A session with `cache_ranges` has up to `pipeline_depth` commits pending; the default is 16.
        With `lease`, raises SessionOwnedError if a live lease other than that and `expected_owner` owns `client_id`.
        """
        ranges = _common.normalize_cache_ranges(cache_ranges)
        opening = self._database.open_session(
            client_id, timeout, ranges, pipeline_depth, _ownership.get_native_lease(lease), expected_owner
        )
        try:
            session = self._sessions.wrap_session(wait_for(opening.operation))
            session._lease = lease
            opening.accept()
            return session
        finally:
            opening.cancel()

    def open_sessions(
        self,
        sessions: SessionRequests,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        pipeline_depth: int | None = None,
        lease: OwnerLease | None = None,
        expected_owner: int | None = None,
    ) -> Stream[tuple[bytes, Session | Error]]:
        """Opens a session for each {client_id: cache_ranges}, and yields (client_id, Session or Error) as they finish.

        It uses the capacity that commits and `open_session` leave. `timeout` bounds the whole call.
        """

        def convert_result(pair: tuple[bytes, object]) -> tuple[bytes, Session | Error]:
            client_id, result = session_table.convert_result(pair)
            if isinstance(result, Session):
                result._lease = lease
            return client_id, result

        session_table = self._sessions
        requests, native_lease = _ownership.normalize_requests(sessions), _ownership.get_native_lease(lease)
        stream = _native.open_sessions(self._database, requests, timeout, pipeline_depth, native_lease, expected_owner)
        return Stream(self._database, stream, math.inf, convert_result)

    def read_session_events(self, timeout: float = math.inf) -> Stream[tuple[Session, SessionEventKind]]:
        """Yields (session, "fenced"), or (session, "written") after another client's write to its `cache_ranges`.

        Unread events of one kind and session coalesce. `timeout` bounds the wait for each.
        """
        stream = _native.read_session_events(self._database)
        return Stream(self._database, stream, timeout, self._sessions.convert_event, self._sessions.events)

    def open_lease(
        self,
        name: bytes,
        ttl: float = 2.0,
        value: bytes = b"",
        renew: Renewal = "automatic",
        timeout: float = DEFAULT_TIMEOUT,
    ) -> OwnerLease:
        """Ends an older lease of that name. The new one ends after `ttl` seconds without a renewal."""
        opening = _native.open_lease(self._database, name, ttl, value, _ownership.is_manual_renewal(renew), timeout)
        try:
            lease = OwnerLease(self._database, wait_for(opening.operation))
            if renew == "manual":
                manual_leases.add(lease._lease)
            opening.accept()
            return lease
        finally:
            opening.cancel()

    def revoke_lease(self, lease_id: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Ends the lease, if it is live."""
        wait_for(_native.revoke_lease(self._database, lease_id, timeout))

    def list_leases(self, timeout: float = DEFAULT_TIMEOUT) -> list[LeaseRecord]:
        """Returns the live leases, and the ended ones that still own sessions, by ascending ID."""
        return [LeaseRecord(*fields) for fields in wait_for(_native.list_leases(self._database, timeout))]

    def watch_leases(self, timeout: float = math.inf) -> Stream[LeaseRecord]:
        """Yields the records of `list_leases`, and then one for each change. `timeout` bounds the wait for each."""
        return Stream(self._database, _native.watch_leases(self._database), timeout, LeaseRecord._make)

    def get_owner(self, client_id: bytes, timeout: float = DEFAULT_TIMEOUT) -> LeaseRecord | None:
        """Returns the live lease that owns `client_id`."""
        fields = wait_for(_native.get_owner(self._database, client_id, timeout))
        return LeaseRecord(*fields) if fields else None

    def list_sessions(
        self, lease_id: int, timeout: float = DEFAULT_TIMEOUT, *, part_index: int = 0, part_count: int = 1
    ) -> list[bytes]:
        """Returns the client IDs that the lease owns, or one of `part_count` disjoint parts of about equal size."""
        return wait_for(_native.list_sessions(self._database, lease_id, part_index, part_count, timeout))

    def open_actor_host(
        self,
        actor_set: bytes,
        name: bytes,
        *,
        value: bytes = b"",
        ttl: float = 2.0,
        idle_timeout: float = 300.0,
        cache_prefixes: Iterable[bytes] = (),
        request_prefix: bytes | None = None,
        request_history: int = 64,
        max_pool_size: int = 1024,
        pipeline_depth: int = 16,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> ActorHost:
        """Joins the hosts of `actor_set`, and ends an older one of that name. In a prefix, {} is the actor ID."""
        prefixes = _actor_hosts.list_strings(cache_prefixes, "cache_prefixes")
        limits = request_history, max_pool_size, pipeline_depth
        opening = _native.open_actor_host(
            self._database, actor_set, name, value, ttl, idle_timeout, prefixes, request_prefix, *limits, timeout
        )
        try:
            host = ActorHost(self._database, self._calls, wait_for(opening.operation))
            opening.accept()
            return host
        finally:
            opening.cancel()

    def locate_actor(self, actor_set: bytes, actor_id: bytes, timeout: float = DEFAULT_TIMEOUT) -> LeaseRecord | None:
        """Returns the actor's probable host from a cached directory, or None if it has no live one."""
        fields = wait_for(_native.locate_actor(self._database, actor_set, actor_id, timeout))
        return LeaseRecord(*fields) if fields else None

    def list_actor_hosts(self, actor_set: bytes, timeout: float = DEFAULT_TIMEOUT) -> list[ActorHostRecord]:
        """Returns the live hosts by ascending name, from that directory."""
        return _actor_hosts.convert_hosts(wait_for(_native.list_actor_hosts(self._database, actor_set, timeout)))

    def close(self, timeout: float = math.inf) -> None:
        """Refuses further calls of `run`, `submit` and `commit`, and waits for the earlier ones within their timeouts.

        After that or `timeout`, which may be 0, it ends all calls with ClosedError, or UnknownOutcomeError for a commit
        that may take effect. It reports failures as `Session.close` does.
        """
        self._close(timeout, can_raise=True)

    def _close(self, timeout: float, can_raise: bool) -> None:
        self._abandon_enclosing_runs()
        calls = self._database.finish_calls(timeout)
        try:
            wait_for(calls)
        finally:
            self._database.close()
        self._calls.wait_for_calls()
        self._calls.report_failures(can_raise)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        self._close(math.inf, can_raise=exception_type is None)


def connect(
    addresses: str | Iterable[str],
    *,
    cluster_id: str | None = None,
    tls_directory: PathName | None = None,
    cache_memory_bytes: int | None = None,
) -> Database:
    """Starts a client for "host:port,host:port,...", without waiting for a connection. One live node is enough.

    `tls_directory` holds ca.crt, tls.crt and tls.key. Its default is TILLERKV_TLS_DIR; without either, TLS is off.
    `cache_memory_bytes` limits the cached rows of all sessions; the default is 1 GiB, at most a quarter of the memory.
    """
    return Database(_common.connect_native(addresses, cluster_id, tls_directory, cache_memory_bytes))
