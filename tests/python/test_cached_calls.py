"""What only Python's cached sessions have: `submit`, cancellation and interruption."""

import asyncio
import concurrent.futures
import gc
import itertools
import os
import signal
import sys
import threading
import time

import pytest

import tillerkv
import tillerkv.aio

CACHE_RANGES = [tillerkv.get_prefix_range(b"count")]
TIMEOUT = 60


def add_one(tx):
    tx.add(b"count", 1)


def read_count(db):
    return int.from_bytes(db.snapshot().get(b"count") or b"", "little")


@pytest.fixture
def session(db, client_id):
    with db.open_session(client_id, cache_ranges=CACHE_RANGES) as opened_session:
        yield opened_session


@pytest.fixture
def run_with_session(db, shared_cluster, client_id):
    async def run_function(function):
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            async with await database.open_session(client_id, cache_ranges=CACHE_RANGES) as session:
                return await function(session)

    return lambda function: asyncio.run(run_function(function))


@pytest.mark.parametrize("cache_ranges", [(b"a", b"b"), [b"ab"], [("a", "b")], [(b"a", b"b", 10)], b"ab"])
def test_cache_ranges_must_be_pairs_of_bytes(db, client_id, cache_ranges):
    with pytest.raises(TypeError):
        db.open_session(client_id, cache_ranges=cache_ranges)


@pytest.mark.parametrize("cache_ranges", [[], CACHE_RANGES], ids=["uncached", "cached"])
def test_futures_are_done_when_close_returns(db, client_id, cache_ranges):
    with db.open_session(client_id, cache_ranges=cache_ranges) as session:
        futures = [session.submit(add_one) for _ in range(50)]
    assert [future.result(timeout=0) for future in futures] == [None] * 50
    assert read_count(db) == 50


def test_future_can_be_cancelled_only_until_its_function_starts(db, session):
    has_started, is_released = threading.Event(), threading.Event()

    def add_and_wait(tx):
        add_one(tx)
        has_started.set()
        assert is_released.wait(TIMEOUT)

    futures = [session.submit(function) for function in (add_and_wait, add_one, add_one)]
    assert has_started.wait(TIMEOUT)
    assert [future.cancel() for future in futures[:2]] == [False, True]
    is_released.set()
    assert not concurrent.futures.wait(futures, TIMEOUT).not_done
    assert read_count(db) == 2


def iterate_timeouts():
    """A call can expire before its function starts. Its test then needs a longer timeout to reach the function."""
    yield from (0.1 * 2**exponent for exponent in range(9))
    pytest.fail("the function did not start within any timeout")


@pytest.mark.parametrize("cache_ranges", [[], CACHE_RANGES], ids=["uncached", "cached"])
def test_future_reports_the_timeout_while_its_function_runs(db, client_id, cache_ranges):
    has_started, is_released = threading.Event(), threading.Event()

    def add_and_wait(tx):
        add_one(tx)
        has_started.set()
        is_released.wait(2 * TIMEOUT)

    with db.open_session(client_id, cache_ranges=cache_ranges) as session:
        for timeout in iterate_timeouts():
            error = session.submit(add_and_wait, timeout).exception(TIMEOUT)
            assert isinstance(error, tillerkv.RequestTimeoutError) and error.is_retryable
            if has_started.is_set():
                break
        is_released.set()
    assert read_count(db) == 0


def test_future_reports_the_timeout_while_its_function_waits_for_a_thread(db, client_id):
    is_released = threading.Event()
    with db.open_session(client_id) as session:
        for _ in range(tillerkv._scheduler.MAX_FUNCTION_THREADS):
            session.submit(lambda tx: is_released.wait(2 * TIMEOUT), 2 * TIMEOUT)
        try:
            error = session.submit(add_one, timeout=0.1).exception(TIMEOUT)
        finally:
            is_released.set()
    assert isinstance(error, tillerkv.RequestTimeoutError) and error.is_retryable
    assert read_count(db) == 0


def test_system_exit_in_a_callback_stops_no_other_callback_or_call(session, caplog):
    is_released, has_called_back = threading.Event(), threading.Event()
    future = session.submit(lambda tx: is_released.wait(TIMEOUT))
    future.add_done_callback(lambda _: sys.exit(3))
    future.add_done_callback(lambda _: has_called_back.set())
    is_released.set()
    assert has_called_back.wait(TIMEOUT)
    session.submit(add_one).result(TIMEOUT)
    assert "SystemExit(3)" in caplog.text


def test_interruption_at_each_call_inside_submit_blocks_no_later_call(db, session, request):
    def raise_interruption(frame, event, argument):
        if frame.f_globals["__name__"].startswith("tillerkv") and next(call_indexes) == interrupted_index:
            raise KeyboardInterrupt

    # A finalizer of an earlier test's garbage would receive the KeyboardInterrupt, discard it, and end the loop.
    gc.disable()
    request.addfinalizer(gc.enable)
    errors = []  # Their tracebacks keep the attempts alive.
    for interrupted_index in itertools.count():
        call_indexes = itertools.count()
        previous_count, record = read_count(db), tillerkv.RunRecord()
        sys.settrace(raise_interruption)
        try:
            session.submit(add_one, timeout=3600, record=record)
            break
        except KeyboardInterrupt as error:
            errors.append(error)
        finally:
            sys.settrace(None)
        session.run(lambda tx: None, TIMEOUT)
        is_committed = db.get_outcome(*record.commit_id)[0] if record.is_committed is None else record.is_committed
        assert read_count(db) - previous_count == is_committed
    assert len(errors) > 5


def test_function_that_waits_for_its_own_session_times_out(db, session):
    with pytest.raises(tillerkv.RequestTimeoutError):
        session.run(lambda tx: session.run(add_one, timeout=0.1))
    session.run(add_one)
    assert read_count(db) == 1


def test_submit_rejects_a_coroutine_function(session):
    async def add_asynchronously(tx):
        add_one(tx)

    assert isinstance(session.submit(add_asynchronously).exception(TIMEOUT), TypeError)


def test_forked_child_submits_to_its_own_session(db, session, client_id):
    session.submit(add_one).result(TIMEOUT)
    process_id = os.fork()
    if process_id == 0:
        exit_code = 1
        try:
            assert isinstance(session.submit(add_one).exception(TIMEOUT), tillerkv.ClosedError)
            db.open_session(client_id + b"-child", cache_ranges=CACHE_RANGES).submit(add_one).result(TIMEOUT)
            exit_code = 0
        finally:
            os._exit(exit_code)
    assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == 0
    assert read_count(db) == 2


def test_interrupted_run_exposes_its_pending_commit(db, shared_cluster, session, request):
    def add_and_interrupt(tx):
        add_one(tx)
        # The next function starts once this commit has been submitted.
        futures.append(session.submit(lambda _: is_sent.acquire(False) and os.kill(os.getpid(), signal.SIGUSR1)))

    # Not SIGINT, which a background job ignores.
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGUSR1, previous_handler))
    futures = []
    is_sent = threading.Lock()
    with shared_cluster.pause_servers(shared_cluster.node_addresses), pytest.raises(KeyboardInterrupt) as raised:
        session.run(add_and_interrupt)
    is_committed, commit_id = tillerkv.get_interruption(raised.value)
    futures[0].result(TIMEOUT)
    assert is_committed is None
    assert db.get_outcome(*commit_id).is_committed == read_count(db)


def test_gathered_calls_execute_in_order(run_with_session):
    async def increment_count(tx):
        count = int(await tx.get(b"count") or 0) + 1
        tx.set(b"count", b"%d" % count)
        return count

    counts = run_with_session(lambda session: asyncio.gather(*(session.run(increment_count) for _ in range(500))))
    assert counts == list(range(1, 501))


def test_calls_return_in_order_when_a_commit_ends_before_its_task_waits(run_with_session, monkeypatch):
    finish_attempt = tillerkv._native.Transaction.finish_attempt
    is_delayed = itertools.cycle([False, True])
    returned_indexes = []

    def finish_attempt_and_delay(attempt, has_failed):
        operation = finish_attempt(attempt, has_failed)
        if next(is_delayed):
            time.sleep(0.05)  # As when the thread is preempted.
        return operation

    async def run_call(session, index):
        await session.run(add_one)
        returned_indexes.append(index)

    monkeypatch.setattr(tillerkv._native.Transaction, "finish_attempt", finish_attempt_and_delay)
    run_with_session(lambda session: asyncio.gather(*(run_call(session, index) for index in range(10))))
    assert returned_indexes == list(range(10))


def test_close_waits_for_a_task_that_has_just_been_created(run_with_session, db):
    async def create_task(session):
        return asyncio.create_task(session.run(add_one))

    run_with_session(create_task)
    assert read_count(db) == 1


def test_timeout_cancels_the_running_function_and_not_its_caller(run_with_session, db):
    has_started = threading.Event()

    async def add_and_wait(tx):
        add_one(tx)
        has_started.set()
        await asyncio.Event().wait()

    async def exceed_timeout(session):
        for timeout in iterate_timeouts():
            with pytest.raises(tillerkv.RequestTimeoutError):
                await session.run(add_and_wait, timeout)
            if has_started.is_set():
                break
        await session.run(add_one)
        return asyncio.current_task().cancelling()

    assert run_with_session(exceed_timeout) == 0
    assert read_count(db) == 1


def test_cancellation_is_kept_if_the_call_ends_during_the_cleanup_of_its_function(db, shared_cluster, client_id):
    async def cancel_call():
        async def close_during_cleanup(tx):
            try:
                task.cancel()
                await asyncio.Event().wait()
            finally:
                await database.close(timeout=0)  # Ends the call, as its timeout does.
                await asyncio.Event().wait()

        database = tillerkv.aio.connect(shared_cluster.addresses)
        session = await database.open_session(client_id, cache_ranges=CACHE_RANGES)
        task = asyncio.create_task(session.run(close_during_cleanup))
        await asyncio.wait([task], timeout=TIMEOUT)
        assert task.cancelled()

    asyncio.run(cancel_call())


def test_cancellation_before_the_commit_writes_nothing(run_with_session, db):
    async def cancel_calls(session):
        has_started = asyncio.Event()

        async def add_and_wait(tx):
            add_one(tx)
            has_started.set()
            await asyncio.Event().wait()

        records = [tillerkv.RunRecord() for _ in range(3)]
        running_task, queued_task, last_task = (
            asyncio.create_task(session.run(function, record=record))
            for function, record in zip((add_and_wait, add_one, add_one), records)
        )
        await has_started.wait()
        for task in (queued_task, running_task):
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
        assert [record.is_committed for record in records[:2]] == [False, False]
        await last_task

    run_with_session(cancel_calls)
    assert read_count(db) == 1


def test_cancellation_reports_a_commit_that_has_already_landed(run_with_session, db):
    async def cancel_late(session):
        has_submitted = asyncio.Event()
        record = tillerkv.RunRecord()
        task = asyncio.create_task(session.run(add_one, record=record))
        later_task = asyncio.create_task(session.run(lambda tx: has_submitted.set()))
        await has_submitted.wait()
        # Blocks the event loop, so that the task cannot receive its result.
        while session.last_committed_sequence == 0:
            os.sched_yield()
        task.cancel()
        await asyncio.wait([task])
        assert record.is_committed
        await later_task

    run_with_session(cancel_late)
    assert read_count(db) == 1
