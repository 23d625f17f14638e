"""The asyncio interface. Each name means what it means in `tillerkv`, and calls that wait are awaitable.

Cancellation stops the wait. A commit that has been submitted continues, and is applied at most once; awaiting
`commit` on the same transaction again returns its result. For `run`, pass a `tillerkv.RunRecord`.
The end of `asyncio.run` cancels every task, but a commit, or a `run` that is waiting for this library, finishes first.
"""

import asyncio
import contextvars
import functools
import inspect
import itertools
import math
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Generator, Iterable, Iterator
from typing import Any, Self, TypeVar, cast, overload

from . import _actor_hosts, _common, _native, _ownership, _pending_work
from ._actor_hosts import ActorHostEvent, ActorHostRecord
from ._awaited_tasks import watch_awaited_tasks
from ._call_order import CallWait, CheckQueues, Turn
from ._change_feed import Change, ChangeFeedBase
from ._common import DEFAULT_TIMEOUT, Outcome, PathName, Range, Rows
from ._errors import Error, LeaseRecord
from ._interruption import ActiveRun, is_runner_closing, report_commit_failure
from ._ownership import Renewal, SessionEventKind, SessionRequests
from ._run_record import RunRecord, attach_record
from ._shutdown_observer import register_shutdown_observer

__all__ = [
    "ActorHost",
    "ChangeFeed",
    "Database",
    "OwnerLease",
    "Session",
    "Snapshot",
    "Stream",
    "Transaction",
    "Watch",
    "connect",
]

_T = TypeVar("_T")
_CallerId = tuple[bytes | None, int | None]

# Seconds. Most functions return sooner, and so save the operation that reports the end of their call.
_RUN_END_DELAY = 0.01
# A task starts after one iteration of the event loop, and each `gather` or `wait_for` around it adds up to two.
_TASK_START_ITERATIONS = 8

register_shutdown_observer()


class _Waiters:
    """Wakes the tasks of one event loop when their operations end."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = _native.CompletionQueue()
        self.tokens = itertools.count()
        self.futures: dict[int, asyncio.Future[None]] = {}
        self.callbacks: dict[int, Callable[[], None]] = {}
        # Those whose functions have started since the last `_subscribe_to_run_ends`, and not returned.
        self.running_calls: set[_RunCall] = set()
        self.checks = CheckQueues()
        self._has_timer = False
        # The reader must not keep the context of the current task, whose variables may hold a transaction.
        contextvars.Context().run(loop.add_reader, self.queue.get_descriptor(), self.wake_tasks)

    def add_running_call(self, loop: asyncio.AbstractEventLoop, call: "_RunCall") -> None:
        self.running_calls.add(call)
        if not self._has_timer:
            self._has_timer = True
            loop.call_later(_RUN_END_DELAY, self._subscribe_to_run_ends, context=contextvars.Context())

    def _subscribe_to_run_ends(self) -> None:
        self._has_timer = False
        while self.running_calls:
            call, token = self.running_calls.pop(), next(self.tokens)
            if call.get_run_end().subscribe(self.queue, token):
                self.callbacks[token] = call.cancel_task
            else:
                call.cancel_task()

    def wake_tasks(self) -> None:
        """After a KeyboardInterrupt at any point, the tokens remain queued, and the loop repeats this call."""
        tokens = self.queue.list_tokens()
        for token in tokens:
            future = self.futures.get(token)
            if future is None:
                callback = self.callbacks.get(token)
                if callback is not None:
                    callback()
                    del self.callbacks[token]
            else:
                try:
                    future.set_result(None)
                except asyncio.InvalidStateError:  # A signal handler can cancel `future` even after a check of `done`.
                    pass
        self.queue.discard_tokens(len(tokens))


_waiters_by_loop: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters] = weakref.WeakKeyDictionary()


def _get_waiters(loop: asyncio.AbstractEventLoop) -> _Waiters:
    waiters = _waiters_by_loop.get(loop)
    if waiters is None:
        waiters = _waiters_by_loop[loop] = _Waiters(loop)
    return waiters


async def _wait_for(operation: "_native.Operation[_T]", call: "_Call | None" = None, keeps_order: bool = False) -> _T:
    """`call` is the run or commit that `operation` belongs to.

    With `keeps_order`, returns only after the tasks whose operations ended earlier have resumed.
    """
    if not keeps_order and operation.is_finished():
        return operation.wait()
    loop = asyncio.get_running_loop()
    waiters = _get_waiters(loop)
    token = next(waiters.tokens)
    if operation.subscribe(waiters.queue, token):
        while True:
            future = waiters.futures[token] = loop.create_future() if call is None else CallWait(loop=loop)
            try:
                await future
                break
            except asyncio.CancelledError:
                if call is None or cast(CallWait, future).has_early_cancellation or not call.defer_cancellation():
                    raise
                if operation.is_finished():
                    break
            finally:
                del waiters.futures[token]
    elif keeps_order:
        waiters.wake_tasks()
        await asyncio.sleep(0)
    return operation.wait()


async def _start_created_tasks() -> None:
    """Lets a task that has just been created start its `run` or `commit`."""
    waiters = _get_waiters(asyncio.get_running_loop())
    try:
        for _ in range(_TASK_START_ITERATIONS):
            await asyncio.sleep(0)
    except asyncio.CancelledError:
        await waiters.checks.wait_for_all_checks()
        raise
    await waiters.checks.wait_for_all_checks()


class _Call:
    """A `run` or a commit, which the end of `asyncio.run` lets finish."""

    __slots__ = ("has_deferred_cancellation",)

    def __init__(self) -> None:
        self.has_deferred_cancellation = False

    def defer_cancellation(self) -> bool:
        """Returns True if the call continues after the current cancellation, and raises it when it has ended."""
        if not is_runner_closing():
            return False
        self.has_deferred_cancellation = True
        return True


class _RunCall(_Call):
    """A `run`. If it ends inside a `with` block, as at its timeout, the block is cancelled."""

    __slots__ = (
        "_attempt",
        "_run_end",
        "_task",
        "_waiters",
        "_has_cancelled_task",
        "_cancel_count",
        "_was_cancelled_before",
        "_deferring_tasks",
        "_awaited_tasks",
        "_late_tasks",
    )

    def __init__(self, attempt: _native.Transaction) -> None:
        self._attempt = attempt
        self._run_end: _native.Operation[None] | None = None
        self._task: asyncio.Task[Any] | None = None
        self._has_cancelled_task = self._was_cancelled_before = self.has_deferred_cancellation = False
        self._deferring_tasks: list[Any] = []
        # The cancelled tasks that the function has waited for since a deferred cancellation.
        self._awaited_tasks: set[Any] = set()
        # Those that the function has started during a shutdown.
        self._late_tasks: list[Any] = []

    def defer_cancellation(self) -> bool:
        if self._has_cancelled_task or not super().defer_cancellation():
            return False
        self._deferring_tasks.append(asyncio.current_task())
        for task in {self._task, asyncio.current_task()}:
            self._watch_task(task)
        return True

    def _watch_task(self, task: "asyncio.Task[Any] | None") -> None:
        if self._task is not None:
            watch_awaited_tasks(task, lambda: self._task is not None, self._awaited_tasks)

    def add_late_task(self, task: "asyncio.Task[Any]") -> None:
        self._late_tasks.append(task)
        self._watch_task(task)

    def has_interrupted_task(self, scope: _pending_work.WorkScope) -> bool:
        """A function whose cancellation was deferred may take the end of such a task for success, as TaskGroup does."""
        tasks = {*scope.interrupted_tasks, *self._awaited_tasks}.difference(self.list_completed_tasks())
        return bool(tasks) or any(task.cancelled() for task in self._late_tasks) or not scope.is_tracked()

    def list_completed_tasks(self) -> list[Any]:
        """Returns the tasks that a shutdown has cancelled in a read of this call, and that have ended normally."""
        return [task for task in self._deferring_tasks if task.done() and not task.cancelled()]

    def get_run_end(self) -> "_native.Operation[None]":
        if self._run_end is None:
            self._run_end = self._attempt.wait_for_run_end()
        return self._run_end

    def __enter__(self) -> None:
        loop = asyncio.get_running_loop()
        self._task = asyncio.current_task(loop)
        self._cancel_count = self._task.cancelling() if self._task else 0
        self._waiters = _get_waiters(loop)
        self._waiters.add_running_call(loop, self)
        if self.has_deferred_cancellation:
            self._watch_task(self._task)

    def __exit__(self, exception_type: object, exception: BaseException | None, traceback: object) -> None:
        self._waiters.running_calls.discard(self)
        task, self._task = self._task, None
        if task is None or not self._has_cancelled_task:
            return
        self._has_cancelled_task = False
        # A cancellation by the caller has either followed this one, or was being handled when this one arrived.
        if task.uncancel() <= self._cancel_count and isinstance(exception, asyncio.CancelledError):
            if not (self._was_cancelled_before and isinstance(exception.__context__, asyncio.CancelledError)):
                self.get_run_end().wait()  # Raises the call's error.

    def cancel_task(self) -> None:
        task = self._task
        if task is None or self._has_cancelled_task:
            return
        if task.cancelling() > self._cancel_count:
            # The count alone proves nothing: before Python 3.13, a TaskGroup whose child failed leaves it raised.
            self._cancel_count, self._was_cancelled_before = task.cancelling(), True
            task.get_loop().call_soon(self.cancel_task)
        else:
            self._has_cancelled_task = task.cancel()


class _CallOrder:
    """Starts the calls of one session in the order of their coroutines, although `commit` first yields to the loop."""

    __slots__ = ("is_session", "deferred_call_count")

    def __init__(self, is_session: bool) -> None:
        self.is_session = is_session
        self.deferred_call_count = 0

    async def defer_call(self, check: Awaitable[None] | None = None) -> None:
        """Waits for `check`, and then for those of earlier calls. Tasks resume in FIFO order, also if cancelled."""
        checks = _get_waiters(asyncio.get_running_loop()).checks
        await self._count_wait(checks.wait_for_checks(self) if check is None else checks.run_check(self, check))

    async def defer_run(self) -> bool:
        """Returns True if the end of `asyncio.run` has cancelled the wait. Raises any other cancellation."""
        wait = _get_waiters(asyncio.get_running_loop()).checks.wait_for_checks(self)
        try:
            await self._count_wait(wait)
        except asyncio.CancelledError:
            if not is_runner_closing() or (isinstance(wait, Turn) and wait.has_early_cancellation):
                raise
            return True
        return False

    async def _count_wait(self, wait: Awaitable[None]) -> None:
        self.deferred_call_count += 1
        try:
            await wait
        finally:
            self.deferred_call_count -= 1


class Watch(_common.WatchBase):
    __slots__ = ()

    async def wait(self) -> int:
        return await _wait_for(self._watch.operation)


class _RowIterator(AsyncIterator[tuple[bytes, bytes]]):
    """Unlike a generator, it needs no finalization, and continues after a cancelled wait."""

    __slots__ = ("_reader", "_pages", "_page", "_rows")

    def __init__(self, reader: "_Reader", pages: _native.RangeIterator) -> None:
        self._reader = reader
        self._pages = pages
        self._page: _native.Operation[Rows] | None = None
        self._rows: Iterator[tuple[bytes, bytes]] = iter(())

    async def __anext__(self) -> tuple[bytes, bytes]:
        while (row := next(self._rows, None)) is None:
            if self._page is None and not self._pages.has_next_page():
                raise StopAsyncIteration
            page = self._page = self._page or self._pages.read_page()
            rows = await self._reader._await_read(lambda _: page)
            if self._page is page:
                self._page, self._rows = None, iter(rows)
        return row


class _Reader(_common.ReaderBase):
    __slots__ = ()

    @_common.invalidate_on_argument_error
    async def get(self, key: bytes, *, snapshot: bool = False) -> bytes | None:
        return await self._await_read(lambda reader: reader.get(key, snapshot))

    @_common.invalidate_on_argument_error
    async def get_many(self, keys: Iterable[bytes], *, snapshot: bool = False) -> list[bytes | None]:
        return await self._await_read(lambda reader: reader.get_many(list(keys), snapshot))

    @_common.invalidate_on_argument_error
    async def get_range(
        self, begin: bytes, end: bytes, limit: int = 0, reverse: bool = False, *, snapshot: bool = False
    ) -> Rows:
        return await self._await_read(lambda reader: reader.get_range(begin, end, limit, reverse, snapshot))

    @_common.invalidate_on_argument_error
    async def read(
        self, keys: Iterable[bytes] = (), ranges: Iterable[Range | tuple[bytes, bytes]] = (), *, snapshot: bool = False
    ) -> tuple[list[bytes | None], list[Rows]]:
        return await self._await_read(
            lambda reader: reader.read(list(keys), _common.normalize_ranges(ranges), snapshot)
        )

    @_common.invalidate_on_error
    def iterate_range(
        self, begin: bytes, end: bytes, reverse: bool = False, *, snapshot: bool = False
    ) -> AsyncIterator[tuple[bytes, bytes]]:
        return _RowIterator(self, self._get_reader().iterate_range(begin, end, reverse, snapshot))

    @_common.invalidate_on_error
    def watch(self, key: bytes, timeout: float = DEFAULT_TIMEOUT) -> Watch:
        return Watch(self._database, self._get_reader().watch(key, timeout))

    @_common.invalidate_on_error
    def watch_range(self, begin: bytes, end: bytes, timeout: float = DEFAULT_TIMEOUT) -> Watch:
        return Watch(self._database, self._get_reader().watch_range(begin, end, timeout))

    def _await_read(self, start_read: Callable[[_native.Reader], "_native.Operation[_T]"]) -> Awaitable[_T]:
        return _wait_for(start_read(self._get_reader()))


class Snapshot(_Reader, _common.SnapshotBase):
    __slots__ = ()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()


class Transaction(_Reader, _common.TransactionBase):
    __slots__ = ("_call_order", "_run_call", "_pending_read_count", "_first_id", "_scope", "_holders")

    def __init__(
        self,
        database: _native.Database,
        transaction: _native.Transaction,
        call_order: _CallOrder,
        run_call: _RunCall | None,
    ) -> None:
        super().__init__(database, transaction)
        self._call_order = call_order
        self._run_call = run_call
        # Unlike the C++ client's count, this includes the reads whose tasks have yet to receive the result.
        self._pending_read_count = 0
        # `client_id` and `sequence` of the first call of `commit`, whose coroutine may never start.
        self._first_id: _CallerId | None = None
        self._scope = _pending_work.WorkScope(self)
        # The work that held the transaction at the first call of `commit`, until it has been checked.
        self._holders: list[Any] = []

    def _record_commit_call(
        self, client_id: bytes | None = None, sequence: int | None = None, timeout: float | None = None
    ) -> None:
        if self._first_id is None:
            self._first_id = client_id, sequence
            self._holders = self._take_scope().close_at_commit(self)
            _pending_work.check_thread_timers(self)

    @_common.call_before_coroutine(_record_commit_call)
    @_common.invalidate_on_argument_error
    async def commit(
        self, client_id: bytes | None = None, sequence: int | None = None, timeout: float | None = None
    ) -> int:
        skipped_id = None if self._was_commit_called or self._first_id == (client_id, sequence) else self._first_id
        self._was_commit_called = True
        self._has_ended |= self._run_call is None
        self._check_reads()
        call, holders, self._holders = _Call(), self._holders, []
        check = self._scope.check_holders(self, holders, call.defer_cancellation) if holders else None
        return await self._commit_after_check(check, call, skipped_id, client_id, sequence, timeout)

    async def _commit_after_check(
        self,
        check: Awaitable[None] | None,
        call: _Call,
        skipped_id: _CallerId | None,
        client_id: bytes | None = None,
        sequence: int | None = None,
        timeout: float | None = None,
    ) -> int:
        try:
            # Also lets a task that has just been created start its read.
            await self._call_order.defer_call(check)
        except asyncio.CancelledError:
            if not call.defer_cancellation():
                self._start_commits(skipped_id, client_id, sequence, timeout)
                raise
        try:
            version = await _wait_for(self._start_commits(skipped_id, client_id, sequence, timeout), call)
        except Exception as error:
            if not call.has_deferred_cancellation:
                raise
            report_commit_failure(error)
        if call.has_deferred_cancellation:
            raise asyncio.CancelledError()
        return version

    def _start_commits(
        self, skipped_id: _CallerId | None, client_id: bytes | None, sequence: int | None, timeout: float | None
    ) -> "_native.Operation[int]":
        """`skipped_id` is that of an earlier call whose coroutine has not started. This call repeats that commit."""
        if skipped_id and skipped_id != (None, None):
            self._start_commit(*skipped_id, timeout)
        return self._start_commit(client_id, sequence, timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        work = self._take_scope().close(lists_work=exception_type is None)
        if exception_type is not None or self._was_commit_called:
            return
        self._has_ended = True
        self._check_reads()
        if not self._call_order.is_session:
            # Commits outside a session have no order, so a slow check of this block delays only a `close`.
            self._call_order = _CallOrder(is_session=False)
        call = _Call()
        await self._commit_after_check(self._check_block(work, call), call, self._first_id)

    async def _check_block(self, work: list[Any], call: _Call) -> None:
        is_released, task = False, asyncio.current_task()
        try:
            is_released = await _pending_work.await_release(weakref.ref(self), work, task, call.defer_cancellation)
        finally:
            if not is_released:
                self._transaction.invalidate(_common.PENDING_WORK_REASON)

    def _start_call(self) -> _native.Transaction:
        if self._run_call is None and not self._has_ended:
            self._scope.get_own_scope(self)
        return super()._start_call()

    def _take_scope(self) -> _pending_work.WorkScope:
        """Makes the current task the one whose work is checked. That of other tasks may be waiting for it."""
        if (scope := self._scope.get_own_scope(self)) is not self._scope:
            self._scope.close(lists_work=False)
            self._scope = scope
        return scope

    def _check_reads(self) -> None:
        if self._pending_read_count > 0:
            self._transaction.invalidate("a read was in progress at the commit; await every read")

    async def _await_read(self, start_read: Callable[[_native.Reader], "_native.Operation[_T]"]) -> _T:
        self._pending_read_count += 1
        try:
            return await _wait_for(start_read(self._start_call()), self._run_call)
        except Exception as error:
            self._record_error(error)
            raise
        except asyncio.CancelledError:
            # Otherwise the result of `run` would depend on whether the read ends before the function does.
            if self._run_call is not None:
                self._transaction.invalidate("a read was cancelled inside run")
            raise
        finally:
            self._pending_read_count -= 1


class _TransactionSource(_common.SourceBase):
    __slots__ = ()
    _call_order: _CallOrder

    def begin(self, timeout: float = DEFAULT_TIMEOUT, *, allow_stale: bool = False) -> Transaction:
        transaction = self._source.begin(timeout, allow_stale)
        return Transaction(self._database, transaction, self._call_order, run_call=None)

    @overload
    async def run(
        self,
        fn: Callable[[Transaction], Awaitable[_T]],
        timeout: float = DEFAULT_TIMEOUT,
        *,
        record: RunRecord | None = None,
    ) -> _T:
        ...

    @overload
    async def run(
        self, fn: Callable[[Transaction], _T], timeout: float = DEFAULT_TIMEOUT, *, record: RunRecord | None = None
    ) -> _T:
        ...

    async def run(
        self,
        fn: Callable[[Transaction], Awaitable[_T] | _T],
        timeout: float = DEFAULT_TIMEOUT,
        *,
        record: RunRecord | None = None,
    ) -> _T:
        """`fn` is an `async def` function, or an ordinary one if it only writes."""
        attempt, call, run = None, None, ActiveRun()
        try:
            has_deferred_cancellation = self._call_order.deferred_call_count > 0 and await self._call_order.defer_run()
            attempt = self._source.begin_run(timeout)
            if record is not None:
                attach_record(record, attempt)
            call = _RunCall(attempt)
            call.has_deferred_cancellation = has_deferred_cancellation
            if self._is_cached:
                await _wait_for(attempt.wait_for_turn(), call)
            while True:
                try:
                    result: _T = await self._call_function(fn, attempt, call)
                except Exception:
                    next_attempt = await _wait_for(attempt.finish_attempt(True), call, self._is_cached)
                    if next_attempt is None:
                        raise
                else:
                    next_attempt = await _wait_for(attempt.finish_attempt(False), call, self._is_cached)
                    if next_attempt is None:
                        if call.has_deferred_cancellation:
                            raise asyncio.CancelledError()
                        return result
                attempt = next_attempt
        except BaseException as error:
            if attempt is not None:
                attempt.abandon_run()
            if isinstance(error, Exception) and call is not None and call.has_deferred_cancellation:
                run.interrupt_run(attempt, cancellation := asyncio.CancelledError())
                run.report_failure(error, record is not None)
                raise cancellation
            if not isinstance(error, (Exception, GeneratorExit)):
                run.interrupt_run(attempt, error)
                if isinstance(error, SystemExit) or is_runner_closing():
                    run.report_failure(error, record is not None)
            raise
        finally:
            run.finish_run()

    async def consume(
        self,
        queue: bytes,
        handler: Callable[[Transaction, _common.Message], object],
        timeout: float = DEFAULT_TIMEOUT,
        *,
        max_attempts: int = 5,
        concurrency: int = 1,
    ) -> None:
        """Claims up to `concurrency` messages together, and handles them concurrently."""

        async def call_handler(claim: bytes, tx: Transaction) -> object:
            try:
                fields = await _wait_for(consumer.take_message(tx._transaction, claim), tx._run_call)
                result = fields and handler(tx, _common.Message(*fields))
                return await result if inspect.isawaitable(result) else result
            except (asyncio.CancelledError, KeyboardInterrupt) as error:
                if isinstance(error, KeyboardInterrupt) or task and task.cancelling() > cancel_count:
                    consumer.release_claim(claim)  # Before the run ends, so that the attempt does not count.
                elif not _pending_work.is_cancelling(asyncio.current_task()):
                    raise RuntimeError("the handler raised CancelledError, but its task was not cancelled") from error
                raise

        async def handle_claim(claim: bytes) -> None:
            try:
                # With a record, an unfinished handler leaves the exit status unchanged. Its message stays queued.
                await self.run(functools.partial(call_handler, claim), timeout, record=RunRecord())
            except Exception as error:
                _common.log_handler_error(queue, error)
                await _wait_for(consumer.release_claim(claim))

        async def handle_batch(claims: list[bytes]) -> None:
            calls = [asyncio.create_task(handle_claim(claim)) for claim in claims]
            try:
                await asyncio.wait(calls)
            except asyncio.CancelledError:
                if not is_runner_closing():  # That cancels all tasks, and lets their runs finish.
                    for claim, call in zip(claims, calls):
                        # Its run may be outside call_handler, as between two attempts.
                        if call.cancel():
                            consumer.release_claim(claim)
                await asyncio.gather(*calls, return_exceptions=True)
                raise
            await asyncio.gather(*calls)

        if not callable(handler):
            raise TypeError(f"handler must be a function, not {handler!r:.100}")
        consumer = _native.QueueConsumer(self._source, queue, max_attempts, concurrency, timeout)
        task = asyncio.current_task()
        cancel_count = task.cancelling() if task else 0
        try:
            while claims := await _wait_for(consumer.claim_messages()):
                await handle_batch(claims)
        finally:
            consumer.stop_claims()

    async def _call_function(
        self, fn: Callable[[Transaction], Awaitable[_T] | _T], attempt: _native.Transaction, call: _RunCall
    ) -> _T:
        transaction = Transaction(self._database, attempt, self._call_order, call)
        reference, scope = weakref.ref(transaction), transaction._scope
        try:
            with call:
                result: Any = fn(transaction)
                if inspect.isawaitable(result):
                    result = await result
        except BaseException:
            scope.close(lists_work=False)
            raise
        transaction._has_ended = True
        transaction._check_reads()
        del transaction
        is_interrupted = call.has_deferred_cancellation and call.has_interrupted_task(scope)
        work = scope.close(lists_work=reference() is not None)
        _common.check_function_result(result)
        if is_interrupted:
            raise asyncio.CancelledError("the end of asyncio.run cancelled a task that the function of run depends on")
        if reference() is not None and not await _pending_work.await_release(
            reference, work, None, call.defer_cancellation, call.list_completed_tasks, fn
        ):
            _common.refuse_reachable_attempt(attempt, result)
        return cast(_T, result)


class Session(_TransactionSource, _common.SessionBase):
    """With `cache_ranges`, concurrent calls of `run` execute in the order in which they start."""

    __slots__ = ("_call_order",)

    def __init__(self, database: _native.Database, session: _native.Session) -> None:
        super().__init__(database, session)
        self._call_order = _CallOrder(is_session=True)

    async def wait_until_fenced(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        watch = self._source.watch_fence(timeout)
        try:
            await _wait_for(watch.operation)
        finally:
            watch.cancel()

    async def close(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        try:
            await _start_created_tasks()
        finally:
            closing = self._source.close(timeout)
        await _wait_for(closing)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        with _common.suppress_close_error(exception_type):
            await self.close()


class Stream(_ownership.StreamBase[_T]):
    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> _T:
        try:
            while not self._is_closed:
                if (element := self._take_element()) is not None:
                    return element
                with self._start_read() as read:
                    if not self._finish_read(read, await _wait_for(read.operation)) and not self._buffer.elements:
                        break
        except BaseException:
            del self  # A stored exception must not keep the stream open.
            raise
        raise StopAsyncIteration


class ChangeFeed(ChangeFeedBase):
    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Change:
        if change := self._take_change():
            return change
        for read in self._iterate_reads():
            try:
                self._finish_read(read, await _wait_for(read))
            except Error:
                self._read = None
                raise
            if change := self._take_change():
                return change
        raise StopAsyncIteration


class OwnerLease(_ownership.OwnerLeaseBase):
    __slots__ = ()

    async def wait_until_ended(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        watch = self._lease.watch_end(timeout)
        try:
            await _wait_for(watch.operation)
        finally:
            watch.cancel()

    async def wait_until_unconfirmed(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        watch = self._lease.watch_confirmation(timeout)
        try:
            await _wait_for(watch.operation)
        finally:
            watch.cancel()

    async def close(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        try:
            await _start_created_tasks()
        finally:
            closing = self._lease.close(timeout)
        await _wait_for(closing)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        with _common.suppress_close_error(exception_type):
            await self.close()


class _ActorCall(_TransactionSource):
    """The source of one call of an actor host."""

    __slots__ = ()
    _call_order = _CallOrder(is_session=True)  # It defers no call, because a host has no `begin`.

    def __init__(self, host: "ActorHost", actor_id: bytes, request_id: bytes | None, prefetch: Iterable[bytes]) -> None:
        self._database, self._is_cached = host._database, True
        self._source = cast(Any, _actor_hosts.NativeCall(host._host, actor_id, request_id, prefetch))


async def _call_once(fn: Callable[[Transaction], Any], tx: Transaction) -> Any:
    is_stored, result = await tx._await_read(_native.find_request_result)
    if not is_stored:
        result = fn(tx)
        if inspect.isawaitable(result):
            result = await result
        _native.store_request_result(tx._transaction, result)
    return result


class ActorHost(_actor_hosts.ActorHostBase):
    """Concurrent calls of `run` for one actor execute in the order in which they start."""

    __slots__ = ()

    @overload
    async def run(
        self,
        actor_id: bytes,
        fn: Callable[[Transaction], Awaitable[_T]],
        timeout: float = DEFAULT_TIMEOUT,
        *,
        request_id: bytes | None = None,
        prefetch: Iterable[bytes] = (),
        record: RunRecord | None = None,
    ) -> _T:
        ...

    @overload
    async def run(
        self,
        actor_id: bytes,
        fn: Callable[[Transaction], _T],
        timeout: float = DEFAULT_TIMEOUT,
        *,
        request_id: bytes | None = None,
        prefetch: Iterable[bytes] = (),
        record: RunRecord | None = None,
    ) -> _T:
        ...

    async def run(
        self,
        actor_id: bytes,
        fn: Callable[[Transaction], Any],
        timeout: float = DEFAULT_TIMEOUT,
        *,
        request_id: bytes | None = None,
        prefetch: Iterable[bytes] = (),
        record: RunRecord | None = None,
    ) -> Any:
        function: Any = fn if request_id is None else functools.partial(_call_once, fn)
        return await _ActorCall(self, actor_id, request_id, prefetch).run(function, timeout, record=record)

    def read_events(self, timeout: float = math.inf) -> Stream[ActorHostEvent]:
        return Stream(self._database, self._host.read_events(), timeout, ActorHostEvent._make, self._events)

    async def drain(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        await _wait_for(self._host.drain(timeout))

    async def close(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        try:
            await _start_created_tasks()
        finally:
            closing = self._host.close(timeout)
        await _wait_for(closing)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        with _common.suppress_close_error(exception_type):
            await self.close()


class Database(_TransactionSource, _common.DatabaseBase):
    __slots__ = ("_call_order", "_sessions")

    def __init__(self, database: _native.Database) -> None:
        super().__init__(database)
        self._sessions = _ownership.SessionTable(functools.partial(Session, database))
        self._call_order = _CallOrder(is_session=False)

    async def snapshot(
        self, version: int | None = None, allow_stale: bool = False, timeout: float = DEFAULT_TIMEOUT
    ) -> Snapshot:
        return Snapshot(self._database, await _wait_for(self._database.snapshot(version, allow_stale, timeout)))

    def read_changes(
        self, begin: bytes, end: bytes, after_version: int, until_version: int | None = None, timeout: float = math.inf
    ) -> ChangeFeed:
        return ChangeFeed(self._database, begin, end, after_version, until_version, timeout)

    async def get_outcome(self, client_id: bytes, sequence: int, timeout: float = DEFAULT_TIMEOUT) -> Outcome:
        version = await _wait_for(self._database.get_outcome(client_id, sequence, timeout))
        return Outcome(version is not None, version)

    async def acknowledge_outcomes(self, client_id: bytes, sequence: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        await _wait_for(self._database.acknowledge_outcomes(client_id, sequence, timeout))

    async def delete_client(self, client_id: bytes, timeout: float = DEFAULT_TIMEOUT) -> None:
        deletion = self._database.delete_client(client_id, timeout)
        try:
            await _wait_for(deletion.operation)
        finally:
            deletion.cancel()

    async def open_session(
        self,
        client_id: bytes,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        cache_ranges: Iterable[tuple[bytes, bytes]] = (),
        pipeline_depth: int | None = None,
        lease: OwnerLease | None = None,
        expected_owner: int | None = None,
    ) -> Session:
        ranges = _common.normalize_cache_ranges(cache_ranges)
        opening = self._database.open_session(
            client_id, timeout, ranges, pipeline_depth, _ownership.get_native_lease(lease), expected_owner
        )
        try:
            session = self._sessions.wrap_session(await _wait_for(opening.operation))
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
        requests, native_lease = _ownership.normalize_requests(sessions), _ownership.get_native_lease(lease)
        stream = _native.open_sessions(self._database, requests, timeout, pipeline_depth, native_lease, expected_owner)
        return Stream(self._database, stream, math.inf, self._sessions.convert_result)

    def read_session_events(self, timeout: float = math.inf) -> Stream[tuple[Session, SessionEventKind]]:
        stream = _native.read_session_events(self._database)
        return Stream(self._database, stream, timeout, self._sessions.convert_event, self._sessions.events)

    async def open_lease(
        self,
        name: bytes,
        ttl: float = 2.0,
        value: bytes = b"",
        renew: Renewal = "automatic",
        timeout: float = DEFAULT_TIMEOUT,
    ) -> OwnerLease:
        opening = _native.open_lease(self._database, name, ttl, value, _ownership.is_manual_renewal(renew), timeout)
        try:
            lease = OwnerLease(self._database, await _wait_for(opening.operation))
            opening.accept()
            return lease
        finally:
            opening.cancel()

    async def revoke_lease(self, lease_id: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        await _wait_for(_native.revoke_lease(self._database, lease_id, timeout))

    async def list_leases(self, timeout: float = DEFAULT_TIMEOUT) -> list[LeaseRecord]:
        return [LeaseRecord(*fields) for fields in await _wait_for(_native.list_leases(self._database, timeout))]

    def watch_leases(self, timeout: float = math.inf) -> Stream[LeaseRecord]:
        return Stream(self._database, _native.watch_leases(self._database), timeout, LeaseRecord._make)

    async def get_owner(self, client_id: bytes, timeout: float = DEFAULT_TIMEOUT) -> LeaseRecord | None:
        fields = await _wait_for(_native.get_owner(self._database, client_id, timeout))
        return LeaseRecord(*fields) if fields else None

    async def list_sessions(
        self, lease_id: int, timeout: float = DEFAULT_TIMEOUT, *, part_index: int = 0, part_count: int = 1
    ) -> list[bytes]:
        return await _wait_for(_native.list_sessions(self._database, lease_id, part_index, part_count, timeout))

    async def open_actor_host(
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
        prefixes = _actor_hosts.list_strings(cache_prefixes, "cache_prefixes")
        limits = request_history, max_pool_size, pipeline_depth
        opening = _native.open_actor_host(
            self._database, actor_set, name, value, ttl, idle_timeout, prefixes, request_prefix, *limits, timeout
        )
        try:
            host = ActorHost(self._database, await _wait_for(opening.operation))
            opening.accept()
            return host
        finally:
            opening.cancel()

    async def locate_actor(
        self, actor_set: bytes, actor_id: bytes, timeout: float = DEFAULT_TIMEOUT
    ) -> LeaseRecord | None:
        fields = await _wait_for(_native.locate_actor(self._database, actor_set, actor_id, timeout))
        return LeaseRecord(*fields) if fields else None

    async def list_actor_hosts(self, actor_set: bytes, timeout: float = DEFAULT_TIMEOUT) -> list[ActorHostRecord]:
        return _actor_hosts.convert_hosts(await _wait_for(_native.list_actor_hosts(self._database, actor_set, timeout)))

    async def close(self, timeout: float = math.inf) -> None:
        """Cancellation ends the wait for the earlier calls, as `timeout` does, except at the end of `asyncio.run`."""
        try:
            await _start_created_tasks()
            await _wait_for(self._database.finish_calls(timeout), keeps_order=True)
        except asyncio.CancelledError:
            if not is_runner_closing():
                self._database.close()
            raise
        self._database.close()

    def __await__(self) -> Generator[object, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()


def connect(
    addresses: str | Iterable[str],
    *,
    cluster_id: str | None = None,
    tls_directory: PathName | None = None,
    cache_memory_bytes: int | None = None,
) -> Database:
    """Does not wait, so `await` before it is optional."""
    return Database(_common.connect_native(addresses, cluster_id, tls_directory, cache_memory_bytes))
