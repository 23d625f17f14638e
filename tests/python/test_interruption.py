"""`get_interruption` reports the outcome of every `run` that a cancellation or a signal ends."""

import asyncio
import os
import signal
import threading

import pytest
from local_cluster import wait_until

import tillerkv
import tillerkv.aio

TIMEOUT = 600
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
        await database.close()
        return await task

    assert run_with_source(cancel_and_close) == (read_count(db) == 1, None)


def test_pending_commit_is_unknown_after_close(run_with_source, db, shared_cluster):
    async def cancel_and_close(database, source):
        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            task = asyncio.create_task(catch_interruption(lambda: source.run(add_one, TIMEOUT)))
            await wait_for_submissions(database, 1)
            task.cancel()
            await database.close()
        return await task

    is_committed, commit_id = run_with_source(cancel_and_close)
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
            await database.close()
        return await task

    assert run_with_source(cancel_function) == (False, None)
    assert read_count(db) == 0


async def run_in_task_group(call, has_waiting_body=False):
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(call)
        if has_waiting_body:
            await asyncio.Event().wait()


WRAPPERS = {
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
def test_pending_commit_can_be_resolved_through_wrappers(run_with_source, db, shared_cluster, is_timeout):
    async def cancel_calls(database, source):
        async def run_with_deadline():
            key = name.encode()
            async with deadline:
                await wrap_call(source.run(lambda tx: tx.set(key, b"1"), TIMEOUT))

        interruptions = {}
        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            for name, wrap_call in WRAPPERS.items():
                deadline = asyncio.timeout(None)
                task = asyncio.create_task(catch_interruption(run_with_deadline))
                await wait_for_submissions(database, len(interruptions) + 1)
                deadline.reschedule(0) if is_timeout else task.cancel()
                interruptions[name] = await task
        # Later commits must not acknowledge the unknown outcomes.
        for _ in range(2):
            await asyncio.gather(*(source.run(add_one, TIMEOUT) for _ in range(20)))
        return interruptions

    for name, interruption in run_with_source(cancel_calls).items():
        assert interruption and interruption.is_committed is None, name
        assert db.get_outcome(*interruption.commit_id).is_committed == bool(db.snapshot().get(name.encode())), name


def test_gather_does_not_report_one_outcome_for_several_runs(run_with_source, shared_cluster):
    async def cancel_calls(database, source):
        async def run_call(function):
            try:
                await source.run(function, TIMEOUT)
            except asyncio.CancelledError as error:
                errors[function] = error
                raise

        errors = {}
        functions = [add_one, lambda tx: asyncio.Event().wait()]
        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            task = asyncio.create_task(catch_interruption(lambda: asyncio.gather(*map(run_call, functions))))
            await wait_for_submissions(database, 1)
            task.cancel()
            assert await task == (None, None)
        assert [tillerkv.get_interruption(errors[function]).is_committed for function in functions] == [None, False]
        # Decides the pending commit, which could otherwise land during a later test.
        await database.get_outcome(*tillerkv.get_interruption(errors[add_one]).commit_id)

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
