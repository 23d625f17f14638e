import asyncio
import contextlib
import socket
import subprocess
import sys
import unittest.mock

import pytest

import tillerkv
import tillerkv.aio


async def increment(tx):
    count = int(await tx.get(b"count") or 0) + 1
    tx.set(b"count", b"%d" % count)
    return count


@pytest.fixture
def run_with_database(db, shared_cluster):
    async def run_function(function):
        async with await tillerkv.aio.connect(shared_cluster.addresses) as database:
            return await function(database)

    return lambda function: asyncio.run(run_function(function))


def test_tasks_increment_one_hot_key(run_with_database):
    counts = run_with_database(lambda db: asyncio.gather(*(db.run(increment, timeout=120) for _ in range(200))))
    assert sorted(counts) == list(range(1, 201))


def test_cancelled_commit_can_be_awaited_again(run_with_database, db):
    async def cancel_commit(database):
        tx = database.begin()
        tx.add(b"count", 1)
        task = asyncio.create_task(tx.commit())
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        return await tx.commit()

    assert db.snapshot(version=run_with_database(cancel_commit)).get(b"count") == (1).to_bytes(8, "little")


def test_blocking_run_rejects_a_coroutine_function(db):
    with pytest.raises(TypeError, match="tillerkv.aio"):
        db.run(increment)


def test_context_managers_commit_and_close(run_with_database):
    async def use_context_managers(db):
        async with db.begin() as tx:
            await increment(tx)
        async with await db.snapshot() as snapshot:
            assert await asyncio.gather(snapshot.get(b"count"), snapshot.get(b"absent")) == [b"1", None]
        with pytest.raises(tillerkv.ClosedError):
            await snapshot.get(b"count")

    run_with_database(use_context_managers)


def test_watch_outlives_a_cancelled_wait_and_wakes_every_task(run_with_database):
    async def share_watch(db):
        watch = (await db.snapshot()).watch(b"count")
        cancelled_task, *tasks = (asyncio.create_task(watch.wait()) for _ in range(3))
        await asyncio.sleep(0)
        cancelled_task.cancel()
        await db.run(increment)
        return await asyncio.gather(*tasks)

    first_version, second_version = run_with_database(share_watch)
    assert first_version == second_version > 0


@pytest.mark.parametrize("has_session", [False, True])
def test_uncached_run_ends_at_its_timeout_while_its_function_waits(run_with_database, db, client_id, has_session):
    async def write_and_wait(tx):
        tx.set(b"key", b"")
        await asyncio.Event().wait()

    async def wait_for_run(database):
        source = await database.open_session(client_id) if has_session else database
        with pytest.raises(tillerkv.RequestTimeoutError) as raised:
            async with asyncio.timeout(60):
                await source.run(write_and_wait, timeout=0.01)
        assert raised.value.is_retryable
        assert asyncio.current_task().cancelling() == 0

    run_with_database(wait_for_run)
    assert db.snapshot().get(b"key") is None


@pytest.mark.parametrize("is_error_caught", [False, True])
def test_uncached_run_reports_the_error_of_a_read_that_ends_at_its_timeout(is_error_caught):
    async def read_key(tx):
        with contextlib.suppress(tillerkv.Error) if is_error_caught else contextlib.nullcontext():
            await tx.get(b"key")
        await asyncio.Event().wait()

    async def run_without_server(port):
        async with tillerkv.aio.connect(f"127.0.0.1:{port}") as database, asyncio.timeout(60):
            await database.run(read_key, timeout=0.1)

    with socket.socket() as unused_socket, pytest.raises(tillerkv.UnavailableError):
        unused_socket.bind(("127.0.0.1", 0))
        asyncio.run(run_without_server(unused_socket.getsockname()[1]))


def test_function_that_outlasts_the_timeout_of_an_uncached_run_writes_nothing(run_with_database, db):
    async def write_late(tx):
        await asyncio.sleep(0.05)
        tx.set(b"key", b"")

    with pytest.raises(tillerkv.Error) as raised:
        run_with_database(lambda database: database.run(write_late, timeout=0.01))
    assert raised.value.is_retryable
    assert db.snapshot().get(b"key") is None


async def run_iterations(count):
    for _ in range(count):
        await asyncio.sleep(0)


async def cancel_current_task(tx=None):
    asyncio.current_task().cancel()
    await asyncio.Event().wait()


@pytest.mark.parametrize("is_group_exiting", [False, True])
@pytest.mark.parametrize("is_caller_cancelled", [False, True])
def test_timeout_after_a_failed_group_does_not_cancel_the_caller(
    run_with_database, is_group_exiting, is_caller_cancelled
):
    async def raise_error():
        raise LookupError

    async def wait_after_failure(tx):
        with contextlib.suppress(ExceptionGroup):
            async with asyncio.TaskGroup() as group:
                group.create_task(raise_error())
                if not is_group_exiting:
                    await asyncio.Event().wait()
        try:
            tx._transaction.abandon_run()  # Ends the run as its timeout does.
            await asyncio.Event().wait()
        finally:
            if is_caller_cancelled:
                await cancel_current_task()

    with pytest.raises(asyncio.CancelledError if is_caller_cancelled else tillerkv.Error):
        run_with_database(lambda database: database.run(wait_after_failure, 600))


def test_client_does_not_change_asyncio(unused_address):
    script = f"""
import asyncio, sys
sys.path = {sys.path!r}
owners = asyncio.tasks, asyncio.tasks._GatheringFuture, asyncio.TaskGroup
expected = [dict(vars(owner)) for owner in owners]
import tillerkv.aio
tillerkv.aio.connect("{unused_address}")
assert [dict(vars(owner)) for owner in owners] == expected
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_cancellation_by_a_signal_handler_loses_no_other_completion():
    class InterruptedFuture(asyncio.Future):
        def set_result(self, result):
            self.cancel()
            super().set_result(result)

    async def wake_futures():
        waiters = tillerkv.aio._get_waiters(asyncio.get_running_loop())
        waiters.futures.update({0: InterruptedFuture(), 1: asyncio.Future()})
        with unittest.mock.patch.object(waiters, "queue", list_tokens=lambda: [0, 1]):
            waiters.wake_tasks()
        return waiters.futures[1].done()

    assert asyncio.run(wake_futures())


def test_keyboard_interrupt_at_each_instruction_of_wake_tasks_loses_no_completion():
    def raise_interrupt(frame, event, argument):
        nonlocal remaining_count
        if frame.f_code is not tillerkv.aio._Waiters.wake_tasks.__code__:
            return None
        frame.f_trace_opcodes = True
        if event == "opcode" and (remaining_count := remaining_count - 1) == 0:
            raise KeyboardInterrupt
        return raise_interrupt

    instruction_count, remaining_count, previous_trace_function = 0, 0, sys.gettrace()
    sys._getframe().f_trace_opcodes = True  # Python 3.12 traces no instructions unless this precedes `settrace`.
    while remaining_count == 0:
        remaining_count = instruction_count = instruction_count + 1
        with contextlib.closing(asyncio.new_event_loop()) as loop:
            waiters = tillerkv.aio._get_waiters(loop)
            waiters.futures.update({0: loop.create_future(), 2: loop.create_future()})
            callback = waiters.callbacks[1] = unittest.mock.Mock()
            for token in range(3):
                waiters.queue.push_token(token)
            task = loop.create_task(run_iterations(3))
            sys.settrace(raise_interrupt)
            try:
                loop.run_until_complete(task)
            except KeyboardInterrupt:
                loop.run_until_complete(task)
            finally:
                sys.settrace(previous_trace_function)
            assert callback.called and all(future.done() for future in waiters.futures.values()), instruction_count
    assert instruction_count > 20
