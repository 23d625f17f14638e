"""A `run` belongs only to a cancellation that was requested while it was running, and its record has a bounded cost."""

import asyncio
import contextlib
import functools
import gc

import pytest
from test_interruption import TIMEOUT, add_one, await_call, read_count, run_in_task_group

import tillerkv
import tillerkv.aio
from tillerkv._run_record import RECORDS_ATTRIBUTE, RunRecord

WRAPPER_NAMES = ["direct", "task", "wait_for", "gather", "gather_exceptions", "task_group"]


@pytest.fixture
def run_with_database(db, shared_cluster):
    async def run_function(function):
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            return await function(database)

    return lambda function: asyncio.run(run_function(function))


async def expire_deadline(deadline):
    deadline.reschedule(0)
    await asyncio.Event().wait()


async def catch_timeout(deadline, call, wrapper_name):
    with pytest.raises(TimeoutError) as raised:
        async with deadline:
            await await_call(call, wrapper_name)
    return raised.value


@pytest.mark.parametrize("wrapper_name", WRAPPER_NAMES)
@pytest.mark.parametrize("has_started", [False, True])
@pytest.mark.parametrize("has_cleanup_timeout", [False, True])
def test_cleanup_run_is_not_reported(run_with_database, wrapper_name, has_started, has_cleanup_timeout):
    async def cancel_worker(database):
        async def run_worker():
            try:
                await (database.run(lambda tx: expire_deadline(deadline)) if has_started else expire_deadline(deadline))
            finally:
                with contextlib.suppress(TimeoutError, asyncio.CancelledError):
                    async with asyncio.timeout(None) as cleanup_deadline:
                        function = (lambda tx: expire_deadline(cleanup_deadline)) if has_cleanup_timeout else add_one
                        await database.run(function, TIMEOUT)
                has_ended.set()

        deadline, has_ended = asyncio.timeout(None), asyncio.Event()
        exception = await catch_timeout(deadline, run_worker(), wrapper_name)
        await has_ended.wait()
        return tillerkv.get_interruption(exception)

    assert run_with_database(cancel_worker) == ((False, None) if has_started else None)


@pytest.mark.parametrize(
    "wrap_call",
    [await_call, asyncio.create_task, asyncio.gather, run_in_task_group]
    + [functools.partial(asyncio.wait_for, timeout=TIMEOUT)],
)
@pytest.mark.parametrize("is_uncancelled", [False, True])
def test_cleanup_run_is_not_abandoned(run_with_database, db, wrap_call, is_uncancelled):
    async def cancel_worker(database):
        async def add_later(tx):
            has_started.set()
            await can_return.wait()
            add_one(tx)

        async def run_worker():
            try:
                await expire_deadline(deadline)
            except asyncio.CancelledError:
                if is_uncancelled:
                    worker.uncancel()
                await wrap_call(database.run(add_later, TIMEOUT))

        deadline, has_started, can_return = asyncio.timeout(None), asyncio.Event(), asyncio.Event()
        worker = asyncio.create_task(run_worker())
        exception = await catch_timeout(deadline, worker, "gather")
        await has_started.wait()
        assert tillerkv.get_interruption(exception) is None
        can_return.set()
        await worker

    run_with_database(cancel_worker)
    assert read_count(db) == 1


@pytest.mark.parametrize("wrapper_name", WRAPPER_NAMES)
def test_run_after_an_ignored_cancellation_belongs_to_the_next_one(run_with_database, wrapper_name):
    async def cancel_worker(database):
        async def run_worker():
            asyncio.current_task().cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(0)
            await database.run(lambda tx: expire_deadline(deadline), TIMEOUT)

        deadline = asyncio.timeout(None)
        return tillerkv.get_interruption(await catch_timeout(deadline, await_call(run_worker(), "task"), wrapper_name))

    assert run_with_database(cancel_worker) == (False, None)


@pytest.mark.parametrize("is_in_task", [False, True])
def test_timeout_in_a_handler_does_not_report_the_earlier_run(run_with_database, is_in_task):
    async def cancel_current_task(tx):
        asyncio.current_task().cancel()
        await asyncio.Event().wait()

    async def handle_cancellation(database):
        try:
            await database.run(cancel_current_task, TIMEOUT)
        except asyncio.CancelledError as error:
            asyncio.current_task().uncancel()
            with pytest.raises(TimeoutError) as raised:
                async with asyncio.timeout(None if is_in_task else 0):
                    future = asyncio.Future()
                    await (asyncio.create_task(asyncio.wait_for(future, 0)) if is_in_task else future)
            return tillerkv.get_interruption(error), tillerkv.get_interruption(raised.value)

    assert run_with_database(handle_cancellation) == ((False, None), None)


def test_cancelled_group_does_not_retain_returned_runs(run_with_database):
    def count_records():
        gc.collect()
        return sum(issubclass(type(value), RunRecord) for value in gc.get_objects())

    async def cancel_worker(database):
        async def run_worker():
            with contextlib.suppress(asyncio.CancelledError):
                await expire_deadline(deadline)
            for _ in range(3):
                await database.run(add_one, TIMEOUT)
                record_counts.append(count_records())

        deadline = asyncio.timeout(None)
        await catch_timeout(deadline, run_worker(), "task_group")

    record_counts = []
    run_with_database(cancel_worker)
    assert record_counts[2] <= record_counts[0]


def test_registration_is_bounded_for_a_task_with_many_waiters(run_with_database):
    class CountingTask(asyncio.Task):
        removal_count = 0

        def remove_done_callback(self, callback):
            self.removal_count += 1
            return super().remove_done_callback(callback)

    async def share_task(database):
        def count_registrations(tx):
            return sum(hasattr(waiter, RECORDS_ATTRIBUTE) for waiter in waiters)

        async def load_data():
            await asyncio.sleep(0)
            return await asyncio.wait_for(database.run(count_registrations, TIMEOUT), TIMEOUT)

        loader = CountingTask(load_data())
        waiters = [asyncio.create_task(await_call(loader)) for _ in range(1000)]
        await asyncio.wait(waiters)
        assert loader.result() <= 64
        assert loader.removal_count <= 1

    run_with_database(share_task)


def test_run_that_a_cancelled_group_body_awaits_is_not_abandoned(run_with_database, db):
    async def cancel_worker(database):
        async def wait_after_deadline(tx):
            deadline.reschedule(0)
            await can_return.wait()
            add_one(tx)

        async def run_worker():
            async with asyncio.TaskGroup() as group:
                task = group.create_task(database.run(wait_after_deadline, TIMEOUT))
                try:
                    await asyncio.Event().wait()
                finally:
                    await task

        deadline, can_return = asyncio.timeout(None), asyncio.Event()
        worker = asyncio.create_task(run_worker())
        exception = await catch_timeout(deadline, worker, "gather")
        assert tillerkv.get_interruption(exception) == (None, None)
        can_return.set()
        await asyncio.gather(worker, return_exceptions=True)
        return tillerkv.get_interruption(exception)

    assert run_with_database(cancel_worker) == (True, None)
    assert read_count(db) == 1


def test_run_is_reported_through_a_gather_beyond_the_ancestor_limit(run_with_database):
    async def cancel_nested_run(database):
        deadline = asyncio.timeout(None)
        call = database.run(lambda tx: expire_deadline(deadline), TIMEOUT)
        for _ in range(64):
            call = await_call(call, "task")
        return tillerkv.get_interruption(await catch_timeout(deadline, call, "gather"))

    assert run_with_database(cancel_nested_run) == (False, None)
