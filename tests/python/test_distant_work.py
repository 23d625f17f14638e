"""The asyncio `run` finds pending work wherever it is stored, and in every generation of the garbage collector."""

import asyncio
import concurrent.futures
import contextlib
import ctypes
import functools
import gc
import sys
import threading
import unittest.mock

import pytest
import test_pending_work
from test_pending_work import MISTAKES, Account, add_done_callback, credit_later, run_function, run_with_database

import tillerkv
from tillerkv import _bytecode, _native, _references

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
report_small_heap = test_pending_work.report_small_heap


def nest_value(value, depth):
    return functools.reduce(lambda inner, _: [inner], range(depth), value)


def create_done_future(value):
    future = asyncio.Future()
    future.set_result(value)
    return future


def leave_cycle(tx):
    cycle = [tx]
    cycle.append(cycle)
    tx.set(b"key", b"")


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
            get_stored_work().append(add_done_callback(asyncio.Future(), tx))
        else:
            get_stored_work().append(credit_later(CONTAINERS[work_name](tx)))
        if collected_generation is not None:
            gc.collect(collected_generation)

    run_function(shared_cluster, leave_cycle)  # Fills the cache of the oldest generation.
    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_function(shared_cluster, transfer)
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
def test_idle_worker_that_cannot_use_its_previous_item_does_not_fail_the_run(db, shared_cluster, worker, create_item):
    run_with_worker(shared_cluster, worker, create_item)
    assert len(db.snapshot().get_range(b"a", b"z")) == 2


@pytest.fixture
def list_instances():
    """Records the searches. No automatic collection can remove a reference cycle before them."""
    gc.disable()
    with unittest.mock.patch.object(_native, "list_instances", wraps=_native.list_instances) as mock:
        yield mock
    gc.enable()


def test_search_exposes_no_reference_to_other_objects(shared_cluster, list_instances):
    """Another thread can run before any instruction, and CPython resizes a new tuple only at reference count 1."""

    def record_count(frame, event, argument):
        frame.f_trace_opcodes = True
        reference_counts.add(reference_count.value)
        return record_count

    def search_heap(tx):
        gc.collect()
        leave_cycle(tx)
        sys.settrace(record_count)

    unrelated_tuple, reference_counts = tuple([[]]), set()
    # Like a tuple under construction, it is reachable only from a stack.
    reference_count = ctypes.c_ssize_t.from_address(id(unrelated_tuple))
    previous_trace_function = sys.gettrace()
    try:
        run_function(shared_cluster, search_heap)
    finally:
        sys.settrace(previous_trace_function)
    assert list_instances.call_count == 3
    assert len(reference_counts) == 1


def test_oldest_generation_is_searched_only_after_it_has_changed(shared_cluster, list_instances):
    gc.collect()
    for _ in range(5):
        run_function(shared_cluster, leave_cycle)
    assert [call.args[1] for call in list_instances.call_args_list].count(2) == 1


async def raise_lookup_error():
    await asyncio.sleep(0)
    raise LookupError


@pytest.mark.parametrize("is_in_helper", [False, True])
@pytest.mark.parametrize("work_name", ["closure", "method", "timer", "stored_closure", "background"])
def test_frame_of_a_handled_exception_hides_no_work(db, shared_cluster, list_instances, work_name, is_in_helper):
    stored_work = []

    async def transfer(tx):
        def add_debit():
            tx.add(b"debit", -1)

        async def credit_closure():
            await asyncio.sleep(3600)
            add_credit(tx)

        account = Account(tx)
        with contextlib.suppress(LookupError):
            await asyncio.wait_for(raise_lookup_error(), 3600)
        add_debit()
        if work_name == "timer":
            asyncio.get_running_loop().call_later(3600, lambda: add_credit(tx))
        elif work_name == "stored_closure":
            stored_work.append(credit_closure())
        elif work_name == "background":
            asyncio.create_task(asyncio.sleep(3600))
        else:
            asyncio.create_task(credit_closure() if work_name == "closure" else account.credit_later())

    async def call_helper(tx):
        await transfer(tx)

    has_mistake = work_name != "background"
    with pytest.raises(tillerkv.InvalidArgumentError) if has_mistake else contextlib.nullcontext():
        run_function(shared_cluster, call_helper if is_in_helper else transfer)
    assert (db.snapshot().get(b"debit") is None) == has_mistake
    stored_work.clear()


def test_checks_of_two_threads_do_not_overlap(shared_cluster, monkeypatch):
    def wait_for_other_check(*arguments):
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier.wait(timeout=1)
            overlaps.append(arguments)
        return find_dead_variables(*arguments)

    barrier, overlaps, find_dead_variables = threading.Barrier(2), [], _bytecode.find_dead_variables
    monkeypatch.setattr(_bytecode, "find_dead_variables", wait_for_other_check)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda _: run_with_worker(shared_cluster, serve_with_aliases, Account), range(2)))
    assert barrier.broken and not overlaps


@pytest.mark.parametrize("shape", [(200_000, 1), (200, 1000)])
def test_search_follows_a_bounded_number_of_references_of_a_coroutine(shape):
    target = Account()
    containers = [[[] for _ in range(shape[1])] for _ in range(shape[0])]
    containers.insert(shape[0] // 2, [[target]])
    coroutine = asyncio.sleep(0, containers)
    del containers
    assert _references.select_held_objects([target], [coroutine])
    assert not _references.select_usable_objects([target], [coroutine], [])
    coroutine.close()


def test_large_variable_of_an_older_task_does_not_hide_the_transaction(shared_cluster):
    async def serve_credit(queue):
        players = [[] for _ in range(200_000)]
        item = await queue.get()
        await asyncio.sleep(3600)
        return players, item

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_with_worker(shared_cluster, serve_credit, CONTAINERS["deep"])


@pytest.mark.parametrize("mistake_name", ["task", "wait_for", "timer", "stored_coroutine", "future_callback"])
def test_large_heap_is_not_listed_to_find_nearby_work(shared_cluster, list_instances, monkeypatch, mistake_name):
    def transfer(tx):
        stored_work.append(MISTAKES[mistake_name](tx))
        gc.collect(1)

    stored_work = []
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: 1_000_000)
    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_function(shared_cluster, transfer)
    stored_work.clear()
    assert 2 not in [call.args[1] for call in list_instances.call_args_list]


@pytest.mark.parametrize("worker", [serve_with_aliases, serve_with_cell, serve_through_helper])
def test_idle_worker_in_a_large_heap_does_not_fail_the_run(shared_cluster, monkeypatch, worker):
    async def await_worker(queue):
        await worker(queue)

    monkeypatch.setattr(_references, "list_all_work", list)
    run_with_worker(shared_cluster, await_worker, Account)


def test_distant_stored_coroutine_in_a_large_heap_fails_the_run(shared_cluster, monkeypatch):
    def transfer(tx):
        stored_work.append(nest_value(credit_later(tx), 5000))
        gc.collect(1)

    stored_work = []
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: 1_000_000)
    with contextlib.ExitStack() as stack, pytest.raises(tillerkv.InvalidArgumentError):
        stack.callback(stored_work.clear)
        run_function(shared_cluster, transfer)


@pytest.mark.parametrize("later_generation", [1, 2])
@pytest.mark.parametrize("earlier_generation", [None, 0, 1, 2])
@pytest.mark.parametrize("mistake_name", ["stored_coroutine", "future_callback"])
def test_promoted_work_in_a_large_heap_fails_the_run(
    shared_cluster, list_instances, monkeypatch, mistake_name, earlier_generation, later_generation
):
    def store_work(tx):
        if earlier_generation is not None:
            gc.collect(earlier_generation)
        registry[0].append(MISTAKES[mistake_name](tx))
        registry.extend([] for _ in range(100_000))
        gc.collect(later_generation)

    registry = [[]]
    gc.collect()
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: 1_000_000)
    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_function(shared_cluster, store_work)
    registry.clear()
    listed_generations = [call.args[1] for call in list_instances.call_args_list]
    assert (2 in listed_generations) == (2 in (earlier_generation, later_generation))


def test_runs_after_a_full_collection_share_one_visit_of_a_large_heap(shared_cluster, list_instances, monkeypatch):
    async def store_work(event, tx):
        registry[0].append(credit_later(tx))
        await barrier.wait()
        await event.wait()
        gc.collect(1)

    async def run_transfers(database):
        tasks = [asyncio.ensure_future(database.run(functools.partial(store_work, event))) for event in events]
        await barrier.wait()
        registry.extend([] for _ in range(100_000))
        gc.collect()
        for event, task in zip(events, tasks):
            event.set()
            with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
                await task

    registry, events, barrier = [[]], [asyncio.Event() for _ in range(3)], asyncio.Barrier(4)
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: 1_000_000)
    run_with_database(shared_cluster, run_transfers)
    registry.clear()
    assert [call.args[1] for call in list_instances.call_args_list].count(2) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search visits all objects newer than the run")
def test_search_omits_unrelated_new_objects(shared_cluster, monkeypatch):
    def record_promoted_work(marks):
        work = list_promoted_work(marks)
        work_counts.append(len(work))
        return work

    def load_data(tx):
        registry.append(nest_value(tx, 5000))
        registry.extend(create_done_future(index) for index in range(100_000))
        gc.collect(1)

    registry, work_counts, list_promoted_work = [], [], _references.list_promoted_work
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: 1_000_000)
    monkeypatch.setattr(_references, "list_promoted_work", record_promoted_work)
    run_function(shared_cluster, load_data)
    registry.clear()
    assert sum(work_counts) < 100_000


@pytest.mark.xfail(strict=True, reason="in a large heap, the search omits the objects that are older than the run")
def test_callback_of_a_distant_older_future_in_a_large_heap_fails_the_run(shared_cluster, list_instances, monkeypatch):
    async def run_transfer(database):
        def add_callback(tx):
            add_done_callback(registry[0], tx)

        registry = [asyncio.Future()]
        gc.collect()
        registry += ([] for _ in range(100_000))
        gc.collect(1)
        await database.run(add_callback)

    monkeypatch.setattr(sys, "getallocatedblocks", lambda: 1_000_000)
    with pytest.raises(tillerkv.InvalidArgumentError):
        run_with_database(shared_cluster, run_transfer)


@pytest.mark.xfail(strict=True, reason="a variable that only a handler of the worker's `await` reads counts as dead")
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


@pytest.mark.xfail(strict=True, reason="only a worker that awaits Queue.get through coroutines is exempt")
def test_idle_worker_in_wait_for_does_not_fail_the_run(shared_cluster):
    async def serve_with_timeout(queue):
        while item := await asyncio.wait_for(queue.get(), 3600):
            add_credit(item)
            queue.task_done()

    async def run_transfer(database):
        queue = asyncio.Queue()
        worker = asyncio.create_task(serve_with_timeout(queue))
        await database.run(lambda tx: queue.put_nowait(tx) or queue.join())
        worker.cancel()

    run_with_database(shared_cluster, run_transfer)
