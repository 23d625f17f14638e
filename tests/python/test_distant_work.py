"""The asyncio `run` finds pending work wherever it is stored, and in every generation of the garbage collector."""

import asyncio
import functools
import gc
import weakref

import pytest
from test_reachability import Account, add_done_callback, credit_later, run_with_database

import tillerkv

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def nest_value(value, depth):
    return functools.reduce(lambda inner, _: [inner], range(depth), value)


def create_done_future(value):
    future = asyncio.Future()
    future.set_result(value)
    return future


CONTAINERS = {
    "none": lambda tx: tx,
    "large": lambda tx: [tx, *([] for _ in range(10_000))],
    "deep": lambda tx: nest_value(tx, 100),
    "future": create_done_future,
}


@pytest.mark.parametrize("collected_generation", [None, 0, 1, 2])
@pytest.mark.parametrize("work_name", [*CONTAINERS, "callback", "older_coroutine"])
def test_distant_stored_work_fails_the_run(db, shared_cluster, work_name, collected_generation):
    stored_work, arguments = [], [[]]
    registry = nest_value(stored_work, 5000)
    stored_work.append(asyncio.sleep(0, arguments[0]))
    del stored_work

    def get_stored_work():
        return functools.reduce(lambda outer, _: outer[0], range(5000), registry)

    def transfer(tx):
        tx.add(b"debit", -1)
        if work_name == "older_coroutine":
            arguments.pop().append(tx)
        elif work_name == "callback":
            get_stored_work().append(add_done_callback(asyncio.Future(), lambda _: add_credit(tx)))
        else:
            get_stored_work().append(credit_later(CONTAINERS[work_name](tx)))
        if collected_generation is not None:
            gc.collect(collected_generation)

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_with_database(shared_cluster, lambda database: database.run(transfer))
    assert db.snapshot().get(b"debit") is None
    get_stored_work().clear()


@pytest.mark.parametrize("container_name", CONTAINERS)
def test_older_task_that_holds_the_transaction_fails_the_run(db, shared_cluster, container_name):
    async def serve_credit(queue):
        await credit_later(await queue.get())

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_with_worker(shared_cluster, serve_credit, CONTAINERS[container_name])
    assert db.snapshot().get(b"debit") is None


def run_with_worker(cluster, serve_queue, create_item):
    async def run_transfer(database):
        async def transfer(tx):
            tx.add(b"debit", -1)
            queue.put_nowait(create_item(tx))
            await asyncio.sleep(0)

        queue = asyncio.Queue()
        worker = asyncio.create_task(serve_queue(queue))
        await asyncio.sleep(0)
        await database.run(transfer)
        worker.cancel()

    run_with_database(cluster, run_transfer)


def add_credit(item, amount=1):
    getattr(item, "tx", item).add(b"credit", amount)


async def keep_in_variable(queue):
    item = await queue.get()
    amount = await queue.get()
    add_credit(item, amount)


async def keep_on_stack(queue):
    item = await queue.get()
    add_credit(item, await queue.get())


async def keep_in_batch(queue):
    batch = []
    while item := await queue.get():
        batch.append(item)
    list(map(add_credit, batch))


async def keep_in_closure(queue):
    def apply_credit():
        add_credit(item)

    item = await queue.get()
    await queue.get()
    apply_credit()


async def keep_for_handler(queue):
    item = await queue.get()
    try:
        int(await queue.get())
    except ValueError:
        add_credit(item)


@pytest.mark.parametrize("create_item", [CONTAINERS["none"], Account])
@pytest.mark.parametrize("worker", [keep_in_variable, keep_on_stack, keep_in_batch, keep_in_closure, keep_for_handler])
def test_idle_worker_that_can_still_use_the_transaction_fails_the_run(db, shared_cluster, worker, create_item):
    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_with_worker(shared_cluster, worker, create_item)
    assert db.snapshot().get(b"debit") is None


async def serve_with_aliases(queue):
    while True:
        try:
            item = await queue.get()
            tx = getattr(item, "tx", item)
            add_credit(tx)
        except tillerkv.Error:
            print(item)


async def serve_with_cell(queue):
    while item := await queue.get():
        [add_credit(item, amount) for amount in (1, 2)]


async def serve_through_helper(queue):
    async def get_item(previous_item):
        return await queue.get()

    item = None
    while item := await get_item(item):
        add_credit(item)


@pytest.mark.parametrize("create_item", [CONTAINERS["none"], Account])
@pytest.mark.parametrize("worker", [serve_with_aliases, serve_with_cell, serve_through_helper])
def test_idle_worker_that_keeps_a_proxy_does_not_fail_the_run(db, shared_cluster, worker, create_item):
    run_with_worker(shared_cluster, worker, lambda tx: create_item(weakref.proxy(tx)))
    assert len(db.snapshot().get_range(b"a", b"z")) == 2


def test_large_variable_of_an_older_task_does_not_hide_the_transaction(shared_cluster):
    async def serve_credit(queue):
        players = [[] for _ in range(200_000)]
        item = await queue.get()
        await asyncio.sleep(3600)
        return players, item

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_with_worker(shared_cluster, serve_credit, CONTAINERS["deep"])


def test_worker_that_uses_its_item_after_a_timeout_fails_the_run(shared_cluster):
    async def apply_latest_item(queue):
        try:
            while True:
                async with asyncio.timeout(3600):
                    item = await queue.get()
        except TimeoutError:
            add_credit(item)

    with pytest.raises(tillerkv.InvalidArgumentError):
        run_with_worker(shared_cluster, apply_latest_item, Account)
