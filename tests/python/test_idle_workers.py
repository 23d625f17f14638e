"""An older worker that waits for a queue fails a `run` while it keeps the transaction, but not if it keeps a proxy."""

import asyncio
import contextlib
import functools
import weakref

import pytest
from test_distant_work import add_credit, run_with_worker
from test_reachability import Account, run_with_database

import tillerkv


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


def run_until_worker_is_idle(cluster, worker, get_item, has_proxy=False):
    async def run_transfer(database):
        async def transfer_gold(tx):
            tx.add(b"debit", -1)
            queue.put_nowait(Account(weakref.proxy(tx) if has_proxy else tx))
            for _ in range(20):
                await asyncio.sleep(0)

        queue = asyncio.Queue()
        task = asyncio.create_task(worker(functools.partial(get_item, queue)))
        await database.run(transfer_gold)
        task.cancel()

    run_with_database(cluster, run_transfer)


TIMED_WAITS = [get_in_wait_for, get_in_timeout, get_and_reraise]


@pytest.mark.parametrize("get_item", TIMED_WAITS)
@pytest.mark.parametrize(
    "worker", [keep_for_except, keep_for_finally, keep_for_suppression, keep_for_end_of_iteration, keep_in_generator]
)
def test_worker_that_can_read_its_item_again_fails_the_run(db, shared_cluster, worker, get_item):
    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_until_worker_is_idle(shared_cluster, worker, get_item)
    assert db.snapshot().get(b"debit") is None


@pytest.mark.parametrize("get_item", [*TIMED_WAITS, get_with_retries, asyncio.Queue.get])
@pytest.mark.parametrize(
    "worker", [serve_with_error_handler, serve_in_context_managers, serve_from_generator, serve_with_finally]
)
def test_worker_that_has_finished_with_a_proxy_allows_the_commit(db, shared_cluster, worker, get_item):
    run_until_worker_is_idle(shared_cluster, worker, get_item, has_proxy=True)
    assert len(db.snapshot().get_range(b"a", b"z")) == 2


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


@pytest.mark.parametrize("get_item", [get_in_wait_for, asyncio.Queue.get, get_in_timeout])
def test_batch_that_shares_its_item_with_a_dead_variable_fails_the_run(shared_cluster, get_item):
    async def apply_batch(get_message):
        batch = []
        while message := await get_message():
            batch.append(message["payload"])
        list(map(add_credit, batch))

    async def get_message(queue):
        return {"payload": await get_item(queue)}

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_until_worker_is_idle(shared_cluster, apply_batch, get_message)
