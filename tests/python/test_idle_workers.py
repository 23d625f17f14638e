"""An older worker that waits for a queue fails a `run` only if an item or a timeout lets it use the transaction."""

import asyncio
import contextlib
import functools
import types
import unittest.mock

import pytest
import test_pending_work
from test_distant_work import add_credit, run_with_worker
from test_pending_work import Account, run_with_database

import tillerkv
from tillerkv import _bytecode

report_small_heap = test_pending_work.report_small_heap

IDLE_ERRORS = (asyncio.QueueEmpty, TimeoutError)


def get_in_wait_for(queue):
    return asyncio.wait_for(queue.get(), 3600)


async def get_in_timeout(queue):
    async with asyncio.Lock(), asyncio.timeout(3600):
        return await queue.get()


async def get_and_reraise(queue):
    try:
        return await asyncio.wait_for(get_in_wait_for(queue), 3600)
    except TimeoutError:
        raise
    finally:
        queue.qsize()


async def get_with_retries(queue):
    while True:
        with contextlib.suppress(TimeoutError):
            return await get_in_wait_for(queue)


async def generate_items(get_item):
    while item := await get_item():
        yield item


async def keep_for_except(get_item):
    try:
        while True:
            item = await get_item()
    except ValueError:
        pass
    except (KeyError, asyncio.TimeoutError):
        add_credit(item)


async def keep_for_finally(get_item):
    try:
        while True:
            item = await get_item()
    finally:
        add_credit(item)


async def keep_for_suppression(get_item):
    with contextlib.suppress(TimeoutError):
        while True:
            item = await get_item()
    add_credit(item)


async def keep_for_end_of_iteration(get_item):
    async for item in generate_items(get_item):
        pass
    add_credit(item)


async def keep_in_generator(get_item):
    async def generate_pairs():
        while True:
            yield await get_item(), await get_item()

    async for item, amount in generate_pairs():
        add_credit(item, amount)


async def serve_with_error_handler(get_item):
    while True:
        try:
            item = await get_item()
            add_credit(item)
        except TimeoutError:
            continue
        except Exception:
            print(item)


async def serve_in_context_managers(get_item):
    while True:
        async with asyncio.Lock(), asyncio.timeout(3600):
            item = await get_item()
        add_credit(item)


async def serve_from_generator(get_item):
    async for item in generate_items(get_item):
        add_credit(item)


async def serve_with_finally(get_item):
    item = None
    try:
        while item := await get_item():
            add_credit(item)
    finally:
        print(item)


def run_until_worker_is_idle(cluster, worker, get_item):
    async def run_transfer(database):
        async def transfer_gold(tx):
            tx.add(b"debit", -1)
            queue.put_nowait(Account(tx))
            for _ in range(20):
                await asyncio.sleep(0)

        queue = asyncio.Queue()
        task = asyncio.create_task(worker(functools.partial(get_item, queue)))
        await database.run(transfer_gold)
        task.cancel()

    run_with_database(cluster, run_transfer)


TIMED_WAITS = [get_in_wait_for, get_in_timeout, get_and_reraise]
DIRECT_WAITS = [asyncio.Queue.get, get_in_timeout]
XFAIL_UNDETECTED_HANDLER = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a variable that only a handler of `await` reads counts as dead"
)
XFAIL_INDIRECT_WAIT = pytest.mark.xfail(
    strict=True,
    raises=tillerkv.InvalidArgumentError,
    reason="only a worker that awaits Queue.get through coroutines is exempt",
)


@pytest.mark.parametrize("get_item", TIMED_WAITS)
@pytest.mark.parametrize(
    "worker", [keep_for_except, keep_for_finally, keep_for_suppression, keep_for_end_of_iteration, keep_in_generator]
)
def test_worker_that_can_read_its_item_again_fails_the_run(request, db, shared_cluster, worker, get_item):
    if get_item is get_in_timeout and worker in (keep_for_except, keep_for_finally, keep_for_suppression):
        request.applymarker(XFAIL_UNDETECTED_HANDLER)
    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_until_worker_is_idle(shared_cluster, worker, get_item)
    assert db.snapshot().get(b"debit") is None


@pytest.mark.parametrize("get_item", [*TIMED_WAITS, asyncio.Queue.get])
@pytest.mark.parametrize("worker", [serve_with_error_handler, serve_in_context_managers, serve_from_generator])
def test_worker_that_has_finished_its_item_allows_the_commit(request, db, shared_cluster, worker, get_item):
    if get_item not in DIRECT_WAITS or worker is serve_from_generator:
        request.applymarker(XFAIL_INDIRECT_WAIT)
    run_until_worker_is_idle(shared_cluster, worker, get_item)
    assert len(db.snapshot().get_range(b"a", b"z")) == 2


@pytest.mark.parametrize("get_item", [asyncio.Queue.get, pytest.param(get_with_retries, marks=XFAIL_INDIRECT_WAIT)])
def test_handler_that_no_timeout_reaches_allows_the_commit(db, shared_cluster, get_item):
    run_until_worker_is_idle(shared_cluster, serve_with_finally, get_item)
    assert len(db.snapshot().get_range(b"a", b"z")) == 2


@pytest.mark.parametrize("get_item", [asyncio.Queue.get, *TIMED_WAITS])
@pytest.mark.parametrize("is_item_live", [pytest.param(False, marks=XFAIL_INDIRECT_WAIT), True])
def test_result_is_the_same_in_each_iteration_of_a_timeout(shared_cluster, get_item, is_item_live):
    async def discard_items(queue):
        while True:
            with contextlib.suppress(TimeoutError):
                item, reply = await asyncio.wait_for(get_item(queue), timeouts.pop() if timeouts else 1e-9)
                reply.set_result(None)

    async def keep_items(queue):
        while True:
            with contextlib.suppress(TimeoutError):
                item, reply = await asyncio.wait_for(get_item(queue), timeouts.pop() if timeouts else 1e-9)
                reply.set_result(None)
            assert item

    async def check_iteration(database, iteration_count):
        async def submit_item(tx):
            queue.put_nowait((tx, reply))
            await reply
            for _ in range(iteration_count):
                await asyncio.sleep(0)

        timeouts.append(3600)
        queue, reply = asyncio.Queue(), asyncio.Future()
        task = asyncio.create_task((keep_items if is_item_live else discard_items)(queue))
        try:
            with pytest.raises(tillerkv.InvalidArgumentError) if is_item_live else contextlib.nullcontext():
                await database.run(submit_item)
        finally:
            while task.cancel():
                await asyncio.sleep(0)

    # Only the first wait of a worker is long. Each later one expires in the next iteration of the loop.
    timeouts = []
    for iteration_count in range(12):
        run_with_database(shared_cluster, functools.partial(check_iteration, iteration_count=iteration_count))


async def catch_global_types(error_types, get_item):
    try:
        while True:
            item = await get_item()
    except IDLE_ERRORS:
        add_credit(item)


async def catch_variable_types(error_types, get_item):
    try:
        while True:
            item = await get_item()
    except error_types:
        add_credit(item)


async def catch_attribute_types(error_types, get_item):
    options = types.SimpleNamespace(error_types=error_types)
    try:
        while True:
            item = await get_item()
    except options.error_types:
        add_credit(item)


@pytest.mark.parametrize("is_tuple", [False, True])
@pytest.mark.parametrize("error_type", [TimeoutError, OSError, pytest.param(ValueError, marks=XFAIL_INDIRECT_WAIT)])
@pytest.mark.parametrize("worker", [catch_global_types, catch_variable_types, catch_attribute_types])
def test_except_clause_is_matched_by_value(db, shared_cluster, monkeypatch, worker, error_type, is_tuple):
    error_types = (KeyError, error_type) if is_tuple else error_type
    monkeypatch.setitem(globals(), "IDLE_ERRORS", error_types)
    is_item_live = issubclass(TimeoutError, error_type)
    with pytest.raises(tillerkv.InvalidArgumentError) if is_item_live else contextlib.nullcontext():
        run_until_worker_is_idle(shared_cluster, functools.partial(worker, error_types), get_in_wait_for)
    assert (db.snapshot().get(b"debit") is None) == is_item_live


@pytest.mark.xfail(strict=True, reason="the worker has the same references and handlers as serve_with_finally")
def test_late_work_in_the_cancellation_handler_of_a_worker_fails_the_run(shared_cluster):
    with pytest.raises(tillerkv.InvalidArgumentError):
        run_with_worker(shared_cluster, lambda queue: keep_for_finally(queue.get), Account)


@pytest.mark.parametrize("get_item", [get_in_wait_for, pytest.param(get_in_timeout, marks=XFAIL_UNDETECTED_HANDLER)])
def test_late_work_after_a_custom_suppression_of_a_timeout_fails_the_run(shared_cluster, get_item):
    @contextlib.contextmanager
    def ignore_timeout():
        with contextlib.suppress(TimeoutError):
            yield

    async def keep_for_custom_suppression(get_item):
        with ignore_timeout():
            while True:
                item = await get_item()
        add_credit(item)

    with pytest.raises(tillerkv.InvalidArgumentError):
        run_until_worker_is_idle(shared_cluster, keep_for_custom_suppression, get_item)


@pytest.mark.parametrize("iteration_count", range(7))
def test_busy_worker_in_wait_for_fails_the_run(db, shared_cluster, iteration_count):
    async def deliver_item(queue):
        item = await queue.get()
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        try:
            await asyncio.wait_for(asyncio.Lock().acquire(), 3600)
            # `wait_for` discards a cancellation that arrives after its task has finished.
            if not asyncio.current_task().cancelling():
                await asyncio.wait_for(asyncio.sleep(3600), 3600)
        except ConnectionError:
            add_credit(item)

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_with_worker(shared_cluster, deliver_item, Account)
    assert db.snapshot().get(b"debit") is None


def test_idle_worker_with_a_computed_except_clause_allows_the_commit(db, shared_cluster):
    async def serve_with_computed_clause(get_item, network_errors=(ConnectionError, EOFError)):
        while True:
            try:
                item = await get_item()
                add_credit(item)
            except (TimeoutError, *network_errors):
                continue
            except Exception:
                print(item)

    run_until_worker_is_idle(shared_cluster, serve_with_computed_clause, get_in_timeout)
    assert len(db.snapshot().get_range(b"a", b"z")) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the check analyzes every coroutine in Queue.get")
def test_check_omits_unrelated_workers(shared_cluster):
    async def wait_for_message():
        await asyncio.Queue().get()

    async def serve_beside_actor(get_item):
        async with asyncio.TaskGroup() as group:
            group.create_task(wait_for_message())
            await serve_with_error_handler(get_item)

    with unittest.mock.patch.object(_bytecode, "find_dead_variables", wraps=_bytecode.find_dead_variables) as spy:
        run_until_worker_is_idle(shared_cluster, serve_beside_actor, asyncio.Queue.get)
    assert wait_for_message.__code__ not in [call.args[0] for call in spy.call_args_list]


def test_late_work_after_a_converted_timeout_fails_the_run(shared_cluster):
    async def get_or_raise_empty(queue):
        try:
            return await get_in_wait_for(queue)
        except TimeoutError:
            raise asyncio.QueueEmpty from None

    worker = functools.partial(catch_variable_types, asyncio.QueueEmpty)
    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_until_worker_is_idle(shared_cluster, worker, get_or_raise_empty)


@pytest.mark.parametrize("get_item", [get_in_wait_for, *DIRECT_WAITS])
def test_batch_that_shares_its_item_with_a_dead_variable_fails_the_run(request, shared_cluster, get_item):
    if get_item in DIRECT_WAITS:
        reason = "a reference from the value of a dead variable makes the item shared"
        request.applymarker(pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason))

    async def apply_batch(get_message):
        batch = []
        while message := await get_message():
            batch.append(message["payload"])
        list(map(add_credit, batch))

    async def get_message(queue):
        return {"payload": await get_item(queue)}

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_until_worker_is_idle(shared_cluster, apply_batch, get_message)


def test_batch_of_applied_items_allows_the_commit(db, shared_cluster):
    async def count_credits(get_message):
        batch = []
        while message := await get_message():
            add_credit(message["payload"])
            batch.append(message["payload"])
        return len(batch)

    async def get_message(queue):
        return {"payload": await queue.get()}

    run_until_worker_is_idle(shared_cluster, count_credits, get_message)
    assert len(db.snapshot().get_range(b"a", b"z")) == 2
