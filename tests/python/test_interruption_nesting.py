"""`get_interruption` omits no run, whatever wraps it and however often it is cancelled."""

import asyncio
import contextlib
import dataclasses
import itertools
import pickle
import subprocess
import sys
import unittest.mock

import pytest
import test_interruption_cleanup
from test_interruption import TIMEOUT, WRAPPERS, await_call
from test_interruption_cleanup import WRAPPER_NAMES, expire_deadline

import tillerkv
from tillerkv import _cancellation, _task_graph

run_with_database = test_interruption_cleanup.run_with_database


async def run_iterations(count):
    for _ in range(count):
        await asyncio.sleep(0)


async def cancel_current_task(tx=None):
    asyncio.current_task().cancel()
    await asyncio.Event().wait()


async def await_with_cleanup(call):
    try:
        await call
    finally:
        await run_iterations(3)


async def await_in_generator(call):
    async def generate_result():
        yield await asyncio.wait_for(call, TIMEOUT)

    await anext(generate_result(), None)


async def await_in_exit_stack(call):
    async with contextlib.AsyncExitStack() as stack:
        (await stack.enter_async_context(asyncio.TaskGroup())).create_task(call)
        await asyncio.Event().wait()


NESTED_WRAPPERS = {
    **{name: WRAPPERS[name] for name in ["task", "wait_for", "gather", "gather_exceptions", "task_group"]},
    "cleanup": await_with_cleanup,
    "generator": await_in_generator,
    "group_body": await_in_exit_stack,
}


@pytest.mark.parametrize("starts_first", [False, True])
@pytest.mark.parametrize("second_cancel_delay", [None, 1, 2, 3, 5])
def test_run_is_reported_through_every_nesting(run_with_database, starts_first, second_cancel_delay):
    async def wrap_call(call, name):
        await NESTED_WRAPPERS[name](await_call(call))

    async def cancel_run(database, names):
        call = database.run(lambda tx: asyncio.Event().wait(), TIMEOUT)
        if starts_first:
            call = asyncio.create_task(call)
            await run_iterations(1)
        for name in names:
            call = wrap_call(call, name)
        task = asyncio.create_task(call)
        await run_iterations(10)
        task.cancel()
        if second_cancel_delay:
            await run_iterations(second_cancel_delay)
            task.cancel()
        (exception,) = await asyncio.gather(task, return_exceptions=True)
        expected_results = [(False, None), (None, None)] if "group_body" in names else [(False, None)]
        assert tillerkv.get_interruption(exception) in expected_results, names
        await run_iterations(30)
        assert tillerkv.get_interruption(exception) == (False, None), names

    async def cancel_runs(database):
        for names in itertools.product(NESTED_WRAPPERS, repeat=3):
            await cancel_run(database, names)

    run_with_database(cancel_runs)


@pytest.mark.parametrize("wrapper_name", WRAPPER_NAMES)
def test_every_waiter_of_a_shared_run_reports_it(run_with_database, wrapper_name):
    async def cancel_waiters(database):
        task = asyncio.create_task(asyncio.wait_for(database.run(lambda tx: asyncio.Future(), TIMEOUT), TIMEOUT))
        waiters = [asyncio.create_task(await_call(await_call(task), wrapper_name)) for _ in range(200)]
        await run_iterations(10)
        for waiter in waiters:
            waiter.cancel()
        return set(map(tillerkv.get_interruption, await asyncio.gather(*waiters, return_exceptions=True)))

    assert run_with_database(cancel_waiters) == {(False, None)}


async def cancel_run_and_cleanup(database):
    try:
        await database.run(cancel_current_task, TIMEOUT)
    finally:
        with contextlib.suppress(OSError):
            await cancel_current_task()


@pytest.mark.parametrize("wrapper_name", ["direct", "task", "wait_for", "gather"])
@pytest.mark.parametrize("is_in_handler", [False, True])
def test_cancellation_of_a_cleanup_reports_the_run_of_the_first_one(run_with_database, wrapper_name, is_in_handler):
    async def await_in_handler(call, wrapper_name):
        try:
            raise LookupError
        except LookupError:
            await await_call(call, wrapper_name)

    async def catch_cancellation(database):
        with pytest.raises(asyncio.CancelledError) as raised:
            await (await_in_handler if is_in_handler else await_call)(cancel_run_and_cleanup(database), wrapper_name)
        return tillerkv.get_interruption(raised.value)

    assert run_with_database(catch_cancellation) == (False, None)


def test_second_cancellation_in_one_frame_reports_the_run_only_outside_its_handler(run_with_database):
    async def catch_cancellations(database):
        try:
            try:
                await database.run(cancel_current_task, TIMEOUT)
            finally:
                try:
                    await cancel_current_task()
                except asyncio.CancelledError as error:
                    inner_error = error
                    assert tillerkv.get_interruption(error) is None
                await cancel_current_task()
        except asyncio.CancelledError as error:
            # The frame no longer shows which handler caught `inner_error`.
            return tillerkv.get_interruption(error), tillerkv.get_interruption(inner_error)

    assert run_with_database(catch_cancellations) == ((False, None), (None, None))


@pytest.mark.parametrize("is_reported", [False, True])
def test_cancellation_that_replaces_a_timeout_reports_its_run_once(run_with_database, is_reported):
    async def cancel_handler(database):
        with pytest.raises(asyncio.CancelledError) as raised:
            try:
                async with asyncio.timeout(None) as deadline:
                    await database.run(lambda tx: expire_deadline(deadline), TIMEOUT)
            except TimeoutError as error:
                if is_reported:
                    assert tillerkv.get_interruption(error) == (False, None)
                await cancel_current_task()
        return tillerkv.get_interruption(raised.value)

    assert run_with_database(cancel_handler) == (None if is_reported else (False, None))


@pytest.mark.parametrize("wrapper_name", WRAPPER_NAMES)
def test_run_that_starts_while_its_task_has_a_pending_cancellation_is_reported(run_with_database, wrapper_name):
    async def cancel_parent(database):
        async def cancel_and_run():
            parent.cancel()
            await database.run(lambda tx: asyncio.Event().wait(), TIMEOUT)

        parent = asyncio.create_task(await_call(cancel_and_run(), wrapper_name))
        return tillerkv.get_interruption(*await asyncio.gather(parent, return_exceptions=True))

    assert run_with_database(cancel_parent) == (False, None)


@pytest.mark.parametrize("wrapper_name", WRAPPERS)
def test_cancellation_without_a_run_keeps_its_message_and_can_be_pickled(wrapper_name):
    async def cancel_sleep():
        task = asyncio.create_task(await_call(asyncio.sleep(TIMEOUT), wrapper_name))
        await run_iterations(10)
        task.cancel("shutdown")
        with pytest.raises(asyncio.CancelledError) as raised:
            await task
        return raised.value

    _cancellation.install_hooks()
    exception = asyncio.run(cancel_sleep())
    assert tillerkv.get_interruption(exception) is None
    assert pickle.loads(pickle.dumps(exception)).args == ("shutdown",)


def test_cancellation_in_a_handler_omits_the_run_of_a_suppressed_one(run_with_database):
    async def cancel_later(database):
        try:
            raise LookupError
        except LookupError:
            with contextlib.suppress(asyncio.CancelledError):
                await database.run(cancel_current_task, TIMEOUT)
            await cancel_current_task()

    async def catch_cancellation(database):
        return tillerkv.get_interruption(*await asyncio.gather(cancel_later(database), return_exceptions=True))

    assert run_with_database(catch_cancellation) is None


def test_timeout_that_is_raised_again_keeps_its_outcome(run_with_database):
    async def raise_later(database):
        try:
            async with asyncio.timeout(None) as deadline:
                await database.run(lambda tx: expire_deadline(deadline), TIMEOUT)
        except TimeoutError as error:
            stored_error = error
        with pytest.raises(TimeoutError):
            raise stored_error
        return tillerkv.get_interruption(stored_error)

    assert run_with_database(raise_later) == (False, None)


def test_run_continues_if_its_wait_for_is_cancelled_before_it_starts(run_with_database):
    async def cancel_gather(database):
        can_return = asyncio.Event()
        task = asyncio.create_task(database.run(lambda tx: can_return.wait(), TIMEOUT))
        await run_iterations(1)
        future = asyncio.gather(asyncio.wait_for(task, TIMEOUT))
        future.cancel()
        with pytest.raises(asyncio.CancelledError) as raised:
            await future
        assert tillerkv.get_interruption(raised.value) is None
        can_return.set()
        return await task

    assert run_with_database(cancel_gather)


async def await_in_group_body(call):
    async with asyncio.TaskGroup() as group:
        group.create_task(call)
        await asyncio.Event().wait()


async def await_in_handler(call):
    try:
        raise LookupError
    except LookupError:
        await call


@pytest.mark.parametrize("wrapper", [*NESTED_WRAPPERS.values(), await_in_group_body])
@pytest.mark.parametrize("outer_wrappers", [[], [await_in_handler], [await_with_cleanup, await_in_handler]])
def test_second_cancellation_through_a_handler_reports_the_run(run_with_database, wrapper, outer_wrappers):
    async def await_run(database):
        await wrapper(database.run(lambda tx: asyncio.Event().wait(), TIMEOUT))

    async def cancel_twice(database):
        for iteration_count in range(1, 9):
            call = await_run(database)
            for outer_wrapper in outer_wrappers:
                call = outer_wrapper(call)
            task = asyncio.create_task(call)
            await run_iterations(10)
            task.cancel()
            await run_iterations(iteration_count)
            task.cancel()
            with pytest.raises(asyncio.CancelledError) as raised:
                await task
            assert tillerkv.get_interruption(raised.value) == (False, None), iteration_count

    run_with_database(cancel_twice)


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
        run_with_database(lambda database: database.run(wait_after_failure, TIMEOUT))


def test_tasks_that_handle_one_exception_report_their_own_runs(run_with_database):
    async def handle_failure(failure, call):
        try:
            await failure
        except LookupError:
            await await_with_cleanup(call)

    async def cancel_twice(database):
        failure = asyncio.Future()
        failure.set_exception(LookupError())
        calls = [database.run(lambda tx: asyncio.Event().wait(), TIMEOUT) for _ in range(3)]
        tasks = [asyncio.create_task(handle_failure(failure, call)) for call in (*calls, asyncio.Event().wait())]
        for iteration_count in (10, 2):
            await run_iterations(iteration_count)
            for task in tasks:
                task.cancel()
        results = []
        for exception in await asyncio.gather(*tasks, return_exceptions=True):
            results.append(tillerkv.get_interruption(exception))
        assert results == [(False, None)] * 3 + [None]
        assert type(pickle.loads(pickle.dumps(failure.exception()))) is LookupError

    run_with_database(cancel_twice)


def test_import_does_not_change_asyncio():
    script = f"""
import asyncio, sys
sys.path = {sys.path!r}
owners = asyncio.tasks, asyncio.tasks._GatheringFuture, asyncio.TaskGroup
expected = [dict(vars(owner)) for owner in owners]
import tillerkv.aio
assert [dict(vars(owner)) for owner in owners] == expected
"""
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize("is_group_empty", [False, True])
def test_group_that_precedes_the_first_connect_reports_its_run(shared_cluster, is_group_empty):
    script = f"""
import asyncio, sys
sys.path = {sys.path!r}
import tillerkv.aio

async def run_worker(timeout):
    async def expire_timeout(tx):
        timeout.reschedule(0)
        await asyncio.Event().wait()
    await tillerkv.aio.connect({shared_cluster.addresses!r}).run(expire_timeout)

async def run_service(timeout):
    async with asyncio.TaskGroup() as group:
        create_task = group.create_task
        if {is_group_empty}:
            tillerkv.aio.connect({shared_cluster.addresses!r})
        create_task(run_worker(timeout))
        await asyncio.Event().wait()

async def main():
    try:
        async with asyncio.timeout(None) as timeout:
            await asyncio.gather(run_service(timeout), asyncio.Event().wait())
    except TimeoutError as error:
        return tillerkv.get_interruption(error)

interruption = asyncio.run(main())
assert interruption == (False, None), interruption
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_deeply_nested_gathers_without_a_run_raise_the_exception_of_their_child(run_with_database):
    async def wait_and_add_note():
        try:
            await asyncio.wait_for(asyncio.Event().wait(), TIMEOUT)
        except asyncio.CancelledError as error:
            error.add_note("child")
            raise

    async def cancel_gathers(database):
        future = wait_and_add_note()
        for _ in range(600):
            future = asyncio.gather(future)
        await run_iterations(3)
        future.cancel()
        with pytest.raises(asyncio.CancelledError) as raised:
            await future
        return vars(raised.value)

    assert run_with_database(cancel_gathers) == {"__notes__": ["child"]}


def test_unhashable_task_group_can_create_tasks(run_with_database):
    @dataclasses.dataclass(init=False)
    class UnhashableGroup(asyncio.TaskGroup):
        pass

    async def read_in_group(tx):
        async with UnhashableGroup() as group:
            read = group.create_task(tx.get(b"key"))
            assert any(ancestor is group for ancestor in _task_graph.find_ancestors(read))

    run_with_database(lambda database: database.run(read_in_group))


def test_cancellation_without_a_run_takes_linear_time(run_with_database):
    async def count_visits(database):
        task = asyncio.create_task(asyncio.Event().wait())
        for _ in range(100):
            task = asyncio.create_task(asyncio.wait_for(task, 3600))
        await run_iterations(3)
        with unittest.mock.patch.object(_task_graph, "iterate_frames", wraps=_task_graph.iterate_frames) as mock:
            task.cancel()
            await asyncio.wait([task])
        return mock.call_count

    assert run_with_database(count_visits) <= 1000


@pytest.mark.xfail(strict=True, reason="once a Database exists, each gather visits all tasks that it cancels")
def test_cancellation_of_nested_gathers_takes_linear_time(run_with_database):
    async def count_visits(database):
        task = asyncio.create_task(asyncio.Event().wait())
        for _ in range(100):
            task = asyncio.create_task(asyncio.wait_for(asyncio.gather(task), 3600))
        await run_iterations(3)
        with unittest.mock.patch.object(_task_graph, "iterate_frames", wraps=_task_graph.iterate_frames) as mock:
            task.cancel()
            await asyncio.wait([task])
        return mock.call_count

    assert run_with_database(count_visits) <= 1000


def test_cancellation_from_the_innermost_task_outward_takes_linear_time(run_with_database):
    async def count_calls(task_count, database):
        tasks, events = [asyncio.create_task(asyncio.Event().wait())], []
        for _ in range(task_count):
            tasks.append(asyncio.create_task(asyncio.wait_for(tasks[-1], 3600)))
        await run_iterations(3)
        for task in tasks[1:]:
            task.cancel()
        sys.setprofile(lambda frame, event, argument: events.append(event))
        try:
            await asyncio.wait(tasks)
        finally:
            sys.setprofile(None)
        return len(events)

    small_count = run_with_database(lambda database: count_calls(250, database))
    assert run_with_database(lambda database: count_calls(1000, database)) < 6 * small_count


@pytest.mark.parametrize("iteration_count", range(8))
def test_run_that_starts_while_a_chain_is_being_cancelled_is_reported(run_with_database, iteration_count):
    async def start_run(database, event):
        await event.wait()
        await database.run(lambda tx: asyncio.Event().wait(), TIMEOUT)

    async def cancel_chain(database):
        task = asyncio.create_task(start_run(database, event := asyncio.Event()))
        for _ in range(12):
            task = asyncio.create_task(asyncio.wait_for(task, 3600))
        await run_iterations(3)
        task.cancel()
        await run_iterations(iteration_count)
        event.set()
        with pytest.raises(asyncio.CancelledError) as raised:
            await task
        return tillerkv.get_interruption(raised.value)

    assert run_with_database(cancel_chain) == (False, None)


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


@pytest.mark.parametrize("wrapper_name", WRAPPER_NAMES)
def test_cancellation_that_discards_the_timeout_in_a_result_reports_its_run(run_with_database, wrapper_name):
    async def run_with_deadline(database, deadline):
        async with deadline:
            await await_call(database.run(lambda tx: asyncio.Event().wait(), TIMEOUT), wrapper_name)

    async def raise_result(call):
        raise (await asyncio.gather(call, return_exceptions=True))[0]

    async def cancel_after_timeout(database):
        for iteration_count in range(1, 12):
            task = asyncio.create_task(raise_result(run_with_deadline(database, deadline := asyncio.timeout(None))))
            await run_iterations(10)
            deadline.reschedule(0)
            await run_iterations(iteration_count)
            task.cancel()
            with pytest.raises((asyncio.CancelledError, TimeoutError)) as raised:
                await task
            assert tillerkv.get_interruption(raised.value) == (False, None), iteration_count

    run_with_database(cancel_after_timeout)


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
