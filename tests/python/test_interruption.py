"""A `RunRecord` has the outcome of every interrupted `run`. `get_interruption` agrees with it, or says "unknown"."""

import asyncio
import contextlib
import functools
import itertools
import os
import signal
import sys
import threading

import anyio
import pytest
from local_cluster import wait_until

import tillerkv
import tillerkv.aio

TIMEOUT = 600
# A client that notices the pause of the nodes first, after 300 ms, sends no commit. The test then starts again.
MAX_SEND_ATTEMPTS = 5
SOURCE_KINDS = ["database", "session", "cached_session"]


def add_one(tx):
    tx.add(b"count", 1)


def read_count(db):
    return int.from_bytes(db.snapshot().get(b"count") or b"", "little")


def get_cache_ranges(source_kind):
    return [(b"a", b"z")] if source_kind == "cached_session" else []


@pytest.fixture(params=SOURCE_KINDS)
def run_with_source(request, db, shared_cluster, client_id):
    async def run_function(function):
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            source = database
            if request.param != "database":
                source = await database.open_session(client_id, cache_ranges=get_cache_ranges(request.param))
            await database.snapshot()
            return await function(database, source)

    return lambda function: asyncio.run(run_function(function))


def close_immediately(database):
    """Unlike `close`, lets no other task run first."""
    database._database.close()


async def wait_for_submissions(database, commit_count):
    async with asyncio.timeout(TIMEOUT):
        while database.get_statistics().commit_attempt_count < commit_count:
            await asyncio.sleep(0.001)


async def catch_interruption(start_call):
    with pytest.raises((asyncio.CancelledError, TimeoutError)) as raised:
        await start_call()
    return tillerkv.get_interruption(raised.value)


def test_stored_commit_is_reported_after_close(run_with_source, db, shared_cluster):
    async def cancel_and_close(database, source):
        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            task = asyncio.create_task(catch_interruption(lambda: source.run(add_one, TIMEOUT)))
            await wait_for_submissions(database, 1)
        # Blocks the event loop, so that the task cannot receive its result.
        wait_until(lambda: any(database.get_statistics()[1:3]), "the decision of the commit")
        task.cancel()
        close_immediately(database)
        return await task

    assert run_with_source(cancel_and_close) == (read_count(db) == 1, None)


def test_pending_commit_is_unknown_after_close(run_with_source, db, shared_cluster):
    async def cancel_and_close(database, source):
        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            task = asyncio.create_task(catch_interruption(lambda: source.run(add_one, TIMEOUT)))
            await wait_for_submissions(database, 1)
            task.cancel()
            close_immediately(database)
        return await task

    for _ in range(MAX_SEND_ATTEMPTS):
        is_committed, commit_id = run_with_source(cancel_and_close)
        if is_committed is not False:
            break
        assert read_count(db) == 0
    assert is_committed is None
    assert db.get_outcome(*commit_id).is_committed == read_count(db)


@pytest.mark.parametrize("is_closed", [False, True])
def test_cancelled_function_is_not_committed(run_with_source, db, is_closed):
    async def cancel_function(database, source):
        async def add_and_wait(tx):
            add_one(tx)
            has_started.set()
            await asyncio.Event().wait()

        has_started = asyncio.Event()
        task = asyncio.create_task(catch_interruption(lambda: source.run(add_and_wait, TIMEOUT)))
        await has_started.wait()
        task.cancel()
        if is_closed:
            close_immediately(database)
        return await task

    assert run_with_source(cancel_function) == (False, None)
    assert read_count(db) == 0


async def run_in_task_group(call, has_waiting_body=False):
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(call)
        if has_waiting_body:
            await asyncio.Event().wait()


async def run_in_anyio_group(call):
    async with anyio.create_task_group() as tasks:
        tasks.start_soon(await_call, call)
    raise asyncio.CancelledError  # AnyIO 3 suppresses it.


async def wait_and_cancel(call):
    task = asyncio.create_task(call)
    try:
        await asyncio.wait([task])
    finally:
        task.cancel()
        await asyncio.wait([task])


WRAPPERS = {
    "wait": wait_and_cancel,
    "anyio_group": run_in_anyio_group,
    "direct": lambda call: call,
    "task": asyncio.create_task,
    "wait_for": lambda call: asyncio.wait_for(call, TIMEOUT),
    "nested_wait_for": lambda call: asyncio.wait_for(asyncio.wait_for(call, TIMEOUT), TIMEOUT),
    "gather": lambda call: asyncio.gather(asyncio.sleep(TIMEOUT), call),
    "gather_exceptions": lambda call: asyncio.gather(call, asyncio.sleep(TIMEOUT), return_exceptions=True),
    "gather_wait_for": lambda call: asyncio.gather(asyncio.sleep(TIMEOUT), asyncio.wait_for(call, TIMEOUT)),
    "wait_for_gather": lambda call: asyncio.wait_for(asyncio.gather(call), TIMEOUT),
    "task_group": run_in_task_group,
    "task_group_body": lambda call: run_in_task_group(call, has_waiting_body=True),
}


@pytest.mark.parametrize("is_timeout", [False, True])
def test_record_has_the_pending_commit_behind_every_wrapper(run_with_source, db, shared_cluster, is_timeout):
    async def cancel_calls(database, source):
        async def run_with_deadline():
            key = name.encode()
            async with deadline:
                await wrap_call(source.run(lambda tx: tx.set(key, b"1"), TIMEOUT, record=records[name]))

        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            for index, (name, wrap_call) in enumerate(WRAPPERS.items()):
                deadline = asyncio.timeout(None)
                task = asyncio.create_task(catch_interruption(run_with_deadline))
                await wait_for_submissions(database, index + 1)
                deadline.reschedule(0) if is_timeout else task.cancel()
                assert await task == (None, records[name].commit_id) or (
                    name != "direct" and await task == (None, None)
                )
        # Later commits must not acknowledge the unknown outcomes.
        for _ in range(2):
            await asyncio.gather(*(source.run(add_one, TIMEOUT) for _ in range(20)))

    records = {name: tillerkv.RunRecord() for name in WRAPPERS}
    run_with_source(cancel_calls)
    for name, record in records.items():
        assert record.is_committed is None, name
        assert db.get_outcome(*record.commit_id).is_committed == bool(db.snapshot().get(name.encode())), name


async def await_first_beside_second(first_call, second_call):
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(second_call)
        await first_call


async def await_first_after_second(first_call, second_call):
    try:
        await second_call
    finally:
        asyncio.current_task().cancel()
        await first_call


@pytest.mark.parametrize("wrapper_name", ["direct", "nested_wait_for"])
@pytest.mark.parametrize("combine_calls", [asyncio.gather, await_first_beside_second, await_first_after_second])
def test_exception_that_ended_several_runs_is_unknown(run_with_source, shared_cluster, combine_calls, wrapper_name):
    async def cancel_calls(database, source):
        record = tillerkv.RunRecord()
        waiting_call = source.run(lambda tx: asyncio.Event().wait(), TIMEOUT)
        pending_call = await_call(source.run(add_one, TIMEOUT, record=record), wrapper_name)
        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            pending_task = asyncio.create_task(pending_call)
            await wait_for_submissions(database, 1)
            task = asyncio.create_task(
                catch_interruption(lambda: combine_calls(waiting_call, await_call(pending_task)))
            )
            for _ in range(10):
                await asyncio.sleep(0)
            task.cancel()
            assert await task == (None, None)
            await asyncio.wait([pending_task])
        # Decides the pending commit, which could otherwise land during a later test.
        await database.get_outcome(*record.commit_id)

    run_with_source(cancel_calls)


@pytest.mark.parametrize("source_kind", SOURCE_KINDS)
def test_signal_exposes_the_pending_commit_of_a_blocking_run(db, shared_cluster, client_id, source_kind, request):
    def interrupt_after_submission():
        wait_until(lambda: db.get_statistics().commit_attempt_count > attempt_count, "the submission of the commit")
        os.kill(os.getpid(), signal.SIGUSR1)

    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGUSR1, previous_handler))
    source = db if source_kind == "database" else db.open_session(client_id, cache_ranges=get_cache_ranges(source_kind))
    attempt_count = db.get_statistics().commit_attempt_count
    with shared_cluster.pause_servers(shared_cluster.node_addresses), pytest.raises(KeyboardInterrupt) as raised:
        threading.Thread(target=interrupt_after_submission).start()
        source.run(add_one, TIMEOUT)
    is_committed, commit_id = tillerkv.get_interruption(raised.value)
    assert is_committed is None
    source.run(lambda tx: tx.set(b"other", b""))
    assert db.get_outcome(*commit_id).is_committed == read_count(db)


def test_pending_commit_can_be_resolved_through_nested_wrappers(db, shared_cluster):
    async def cancel_calls():
        records = {}
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            await database.snapshot()
            with shared_cluster.pause_servers(shared_cluster.node_addresses):
                for index, (*names, cancel_count) in enumerate(itertools.product(*[kinds] * 3, [1, 2])):
                    key = f"{names} {cancel_count}".encode()
                    record = records[key] = tillerkv.RunRecord()
                    call = database.run(lambda tx: tx.set(key, b"1"), TIMEOUT, record=record)
                    for name in names:
                        call = await_call(call, name)
                    task = asyncio.create_task(call)
                    await wait_for_submissions(database, index + 1)
                    for _ in range(cancel_count):
                        task.cancel()
                        await asyncio.sleep(0)
                    (exception,) = await asyncio.gather(task, return_exceptions=True)
                    assert tillerkv.get_interruption(exception) in [(None, None), (None, record.commit_id)]
        return records

    kinds = ["task", "wait_for", "gather", "task_group", "task_group_body"]
    for key, record in asyncio.run(cancel_calls()).items():
        assert record.commit_id, key
        assert db.get_outcome(*record.commit_id).is_committed == bool(db.snapshot().get(key)), key


async def await_call(call, wrapper_name="direct"):
    return await WRAPPERS[wrapper_name](call)


def test_keyboard_interrupt_of_asyncio_run_has_the_pending_commit(run_with_source, db, shared_cluster, request):
    async def interrupt_main_task(database, source):
        async def raise_signal():
            await wait_for_submissions(database, 1)
            signal.raise_signal(signal.SIGINT)

        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            await asyncio.gather(source.run(add_one, TIMEOUT, record=record), raise_signal())

    record = tillerkv.RunRecord()
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, previous_handler))
    with pytest.raises(KeyboardInterrupt):
        run_with_source(interrupt_main_task)
    assert db.get_outcome(*record.commit_id).is_committed == read_count(db)


@pytest.mark.parametrize("is_shielded", [False, True])
def test_run_that_no_cancellation_reaches_continues(run_with_source, db, is_shielded):
    async def leave_run(database, source):
        async def add_later(tx):
            has_started.set()
            await can_return.wait()
            add_one(tx)

        async def raise_timeout():
            await has_started.wait()
            raise TimeoutError

        has_started, can_return = asyncio.Event(), asyncio.Event()
        task = asyncio.create_task(source.run(add_later, TIMEOUT))
        call = asyncio.shield(task) if is_shielded else await_call(asyncio.gather(task, raise_timeout()))
        assert await catch_interruption(lambda: asyncio.wait_for(call, 0.01 if is_shielded else TIMEOUT)) == (
            None,
            None,
        )
        can_return.set()
        await task

    run_with_source(leave_run)
    assert read_count(db) == 1


def test_rejected_commit_is_not_committed_after_close(db, shared_cluster, client_id):
    """The second call's commit is rejected with the first's, and its next attempt waits for the first's function."""

    async def cancel_after_close():
        async def write_after_conflict(tx):
            attempts.append(None)
            await tx.get(b"uncached")
            if len(attempts) > 1:
                is_repeated.set()
                await asyncio.Event().wait()
            db.run(lambda other: other.set(b"uncached", b""))
            pause.enter_context(shared_cluster.pause_servers(shared_cluster.node_addresses))
            add_one(tx)

        attempts, is_repeated = [], asyncio.Event()
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            session = await database.open_session(client_id, cache_ranges=[(b"a", b"b")])
            calls = [functools.partial(session.run, function, TIMEOUT) for function in (write_after_conflict, add_one)]
            with contextlib.ExitStack() as pause:
                tasks = [asyncio.create_task(catch_interruption(call)) for call in calls]
                await wait_for_submissions(database, 2)
            await is_repeated.wait()
            close_immediately(database)
            for task in tasks:
                task.cancel()
        return await asyncio.gather(*tasks)

    assert asyncio.run(cancel_after_close()) == [(False, None)] * 2
    assert read_count(db) == 0


def test_signal_while_a_blocking_run_raises_unknown_outcome_keeps_the_commit(db, shared_cluster):
    def abandon_submitted_run(attempt):
        wait_until(attempt.get_commit_id, "the submission of the commit")
        attempt.abandon_run()

    def add_and_abandon(tx):
        add_one(tx)
        threading.Thread(target=abandon_submitted_run, args=[tx._transaction]).start()

    def interrupt_handler(frame, event, argument):
        if frame.f_code.co_name == "run" and isinstance(sys.exception(), tillerkv.UnknownOutcomeError):
            raise KeyboardInterrupt

    with shared_cluster.pause_servers(shared_cluster.node_addresses), pytest.raises(KeyboardInterrupt) as raised:
        sys.setprofile(interrupt_handler)
        try:
            db.run(add_and_abandon, TIMEOUT, record=(record := tillerkv.RunRecord()))
        finally:
            sys.setprofile(None)
    assert tillerkv.get_interruption(raised.value).is_committed is None
    assert db.get_outcome(*record.commit_id).is_committed == read_count(db)
