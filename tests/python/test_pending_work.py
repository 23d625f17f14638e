"""The asyncio `run` fails if work that is pending when its function returns holds the transaction."""

import asyncio
import contextlib
import contextvars
import functools
import gc
import sys
import tracemalloc
import unittest.mock

import pytest

import tillerkv
import tillerkv.aio

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

current_transaction = contextvars.ContextVar("current_transaction")
actors = {}


@pytest.fixture(autouse=True)
def report_small_heap(monkeypatch):
    """The objects of earlier tests must not decide whether the search includes the oldest generation."""
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: 100_000)


def run_function(cluster, function, is_cached=False):
    async def call_run():
        async with tillerkv.aio.connect(cluster.addresses) as database:
            if not is_cached:
                return await asyncio.wait_for(database.run(function), 60)
            async with await database.open_session(b"pending_work", cache_ranges=[(b"a", b"z")]) as session:
                return await session.run(function)

    return asyncio.run(call_run())


async def credit_later(tx):
    await asyncio.sleep(3600)
    tx.add(b"credit", 1)


class Account:
    def __init__(self, tx=None):
        self.tx = tx

    async def credit_later(self):
        await asyncio.sleep(3600)
        self.tx.add(b"credit", 1)


def start_closures(tx):
    async def wait_and_credit():
        await asyncio.Event().wait()
        tx.add(b"credit", 1)

    return [asyncio.create_task(wait_and_credit()) for _ in range(2)]


def start_methods(tx):
    account = Account(tx)
    return asyncio.gather(account.credit_later(), account.credit_later())


def start_task_with_container(container):
    return asyncio.create_task(asyncio.sleep(3600, container))


def add_done_callback(future, tx):
    future.add_done_callback(lambda _: future.cancelled() or tx.add(b"credit", 1))
    return future


async def refuse_credit(tx):
    raise LookupError


def start_failing_task(tx):
    asyncio.create_task(refuse_credit(tx)).add_done_callback(asyncio.Task.exception)


MISTAKES = {
    "failing_task": start_failing_task,
    "large_container": lambda tx: start_task_with_container([tx, *([] for _ in range(10_000))]),
    "deep_container": lambda tx: start_task_with_container(functools.reduce(lambda inner, _: [inner], range(100), tx)),
    "task_callback": lambda tx: add_done_callback(asyncio.create_task(asyncio.sleep(3600)), tx),
    "future_callback": lambda tx: add_done_callback(asyncio.Future(), tx),
    "global_coroutine": lambda tx: actors.update(work=credit_later(tx)),
    "task": lambda tx: asyncio.create_task(credit_later(tx)),
    "wait_for": lambda tx: asyncio.create_task(asyncio.wait_for(credit_later(tx), 3600)),
    "closures": start_closures,
    "methods": start_methods,
    "stored_coroutine": credit_later,
    "stored_method": lambda tx: Account(tx).credit_later(),
    "stored_read": lambda tx: tx.get(b"credit"),
    "timer": lambda tx: asyncio.get_running_loop().call_later(3600, tx.add, b"credit", 1),
    "timer_closure": lambda tx: asyncio.get_running_loop().call_later(3600, lambda: tx.add(b"credit", 1)),
    "timer_partial": lambda tx: asyncio.get_running_loop().call_later(3600, functools.partial(tx.add, b"credit", 1)),
}


@pytest.mark.parametrize("is_cached, collected_generation", [(False, None), (False, 0), (False, 2), (True, None)])
@pytest.mark.parametrize("mistake_name", MISTAKES)
def test_pending_work_that_holds_the_transaction_fails_the_run(
    db, shared_cluster, mistake_name, is_cached, collected_generation
):
    pending_work = []

    async def transfer(tx):
        tx.add(b"debit", -1)
        pending_work.append(MISTAKES[mistake_name](tx))
        if collected_generation is not None:
            gc.collect(collected_generation)
        return tx

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_function(shared_cluster, transfer, is_cached)
    assert db.snapshot().get(b"debit") is None


@pytest.mark.parametrize("location", ["none", "closure", "attribute", "global", "context", "cycle"])
def test_background_task_without_the_transaction_continues(db, shared_cluster, location):
    async def run_with_background_task():
        is_committed = asyncio.Event()
        tasks = []
        last_transaction = None
        account = actors["alice"] = Account()

        async def notify_player(owner):
            await is_committed.wait()
            return owner

        async def transfer(tx):
            nonlocal last_transaction
            await asyncio.gather(tx.get(b"debit"), asyncio.wait_for(tx.get(b"credit"), 60))
            tx.set(b"debit", b"1")
            if location == "closure":
                last_transaction = tx
            elif location == "attribute":
                account.tx = tx
            elif location == "global":
                actors["bob"] = Account(tx)
            elif location == "context":
                current_transaction.set(tx)
            elif location == "cycle":
                cycle = [tx]
                cycle.append(cycle)
            tasks.append(asyncio.create_task(notify_player(actors.get("bob", account))))

        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            await asyncio.wait_for(database.run(transfer), 60)
        assert not tasks[-1].done()
        is_committed.set()
        await asyncio.gather(*tasks)

    actors.clear()
    asyncio.run(run_with_background_task())
    assert db.snapshot().get(b"debit") == b"1"


@pytest.mark.parametrize("has_cycle", [False, True])
def test_transaction_that_its_caller_keeps_causes_no_heap_search(shared_cluster, monkeypatch, has_cycle):
    account = Account()
    transactions = []

    async def keep_transaction(tx):
        tx.set(b"key", b"")
        account.tx = tx
        transactions.append(tx)
        current_transaction.set(tx)
        if has_cycle:
            cycle = [tx]
            cycle.append(cycle)
        return tx

    # Their results refer to the tuples that other threads are building, which raises SystemError there.
    for name in ("get_objects", "get_referrers"):
        monkeypatch.setattr(gc, name, lambda *arguments: pytest.fail("the heap was searched"))
    assert run_function(shared_cluster, keep_transaction).commit_id


def test_correct_calls_do_not_hide_a_later_mistake_of_the_same_function(shared_cluster):
    async def transfer(has_mistake, tx):
        actors["alice"] = Account(tx)
        actors["work"] = asyncio.create_task(credit_later(tx)) if has_mistake else Account(tx)

    for _ in range(3):
        run_function(shared_cluster, functools.partial(transfer, False))
    for _ in range(2):
        with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
            run_function(shared_cluster, functools.partial(transfer, True))


def run_with_database(cluster, function):
    async def call_function():
        async with tillerkv.aio.connect(cluster.addresses) as database:
            return await function(database)

    return asyncio.run(call_function())


@pytest.mark.parametrize("is_awaited", [False, True])
@pytest.mark.parametrize("create_item", [lambda tx: tx, Account])
def test_older_worker_must_finish_before_the_function_returns(db, shared_cluster, create_item, is_awaited):
    async def run_with_worker(database):
        async def serve_credits():
            while item := await queue.get():
                await asyncio.sleep(0 if is_awaited else 3600)
                getattr(item, "tx", item).add(b"credit", 1)
                queue.task_done()

        async def transfer(tx):
            tx.add(b"debit", -1)
            queue.put_nowait(create_item(tx))
            if is_awaited:
                await queue.join()

        queue = asyncio.Queue()
        worker = asyncio.create_task(serve_credits())
        gc.collect()
        with contextlib.nullcontext() if is_awaited else pytest.raises(tillerkv.InvalidArgumentError):
            await database.run(transfer)
        worker.cancel()

    run_with_database(shared_cluster, run_with_worker)
    assert len(db.snapshot().get_range(b"a", b"z")) == (2 if is_awaited else 0)


def test_concurrent_runs_share_one_check_that_fails_only_the_mistakes(db, shared_cluster, monkeypatch):
    async def write_row(index, tx):
        cycle = [tx]
        cycle.append(cycle)
        tx.set(b"%02d" % index, b"")
        if index % 2:
            asyncio.create_task(credit_later(tx))
        await asyncio.sleep(0)
        return tx

    async def run_calls(database):
        with monkeypatch.context() as patch:
            patch.setattr(asyncio, "all_tasks", unittest.mock.Mock(wraps=asyncio.all_tasks))
            calls = [database.run(functools.partial(write_row, index)) for index in range(20)]
            results = await asyncio.gather(*calls, return_exceptions=True)
            assert asyncio.all_tasks.call_count == 1
        assert [isinstance(result, tillerkv.InvalidArgumentError) for result in results] == [False, True] * 10

    run_with_database(shared_cluster, run_calls)
    assert [int(key) for key, _ in db.snapshot().get_range(b"0", b"9")] == list(range(0, 20, 2))


def test_timers_whose_context_holds_the_transaction_do_not_fail_the_run(db, shared_cluster):
    async def transfer(tx):
        # An earlier timer keeps the cancelled ones in the queue of the event loop.
        asyncio.get_running_loop().call_later(600, print)
        await tx.get(b"debit")
        token = current_transaction.set(tx)
        async with asyncio.timeout(3600):
            await asyncio.wait_for(tx.get(b"debit"), 3600)
        asyncio.get_running_loop().call_later(3600, print)
        tx.set(b"debit", b"1")
        current_transaction.reset(token)

    run_function(shared_cluster, transfer)
    assert db.snapshot().get(b"debit") == b"1"


def test_cancelled_task_and_abandoned_generator_do_not_fail_the_run(db, shared_cluster):
    async def generate_values(tx):
        while True:
            yield await tx.get(b"debit")

    async def transfer(tx):
        task = asyncio.create_task(credit_later(tx))
        async for _ in generate_values(tx):
            break
        task.cancel()
        tx.set(b"debit", b"1")

    run_function(shared_cluster, transfer)
    assert db.snapshot().get(b"debit") == b"1"


@pytest.mark.parametrize("is_cached", [False, True])
def test_unawaited_task_whose_read_completes_at_once_fails_the_run(db, shared_cluster, is_cached):
    account = Account()

    async def pay_gold():
        if await account.tx.get(b"gold") is None:
            raise LookupError

    async def buy_sword(tx):
        account.tx = tx
        asyncio.create_task(pay_gold()).add_done_callback(lambda task: task.cancelled() or task.exception())
        tx.set(b"sword", b"")

    for _ in range(5):
        with pytest.raises(tillerkv.InvalidArgumentError, match="await"):
            run_function(shared_cluster, buy_sword, is_cached)
    assert db.snapshot().get(b"sword") is None


@pytest.mark.parametrize("mistake_name", ["task", "closures", "methods", "failing_task", "timer", "task_callback"])
def test_work_that_outlives_its_block_fails_the_commit(db, shared_cluster, mistake_name):
    async def transfer(database):
        async with database.begin() as tx:
            tx.add(b"debit", -1)
            actors["work"] = MISTAKES[mistake_name](tx)

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_with_database(shared_cluster, transfer)
    assert db.snapshot().get(b"debit") is None


@pytest.mark.parametrize("has_mistake", [False, True])
def test_task_fails_a_block_only_if_it_shares_the_variable_of_the_transaction(db, shared_cluster, has_mistake):
    async def transfer(database):
        async with database.begin() as tx:
            tx.add(b"debit", -1)
            start_task_with_container((lambda: tx) if has_mistake else (lambda: database))

    with pytest.raises(tillerkv.InvalidArgumentError) if has_mistake else contextlib.nullcontext():
        run_with_database(shared_cluster, transfer)
    assert (db.snapshot().get(b"debit") is None) == has_mistake


@pytest.mark.parametrize("later_element_count", [0, 1000])
def test_coroutine_that_is_stored_in_a_class_attribute_writes_nothing(
    db, shared_cluster, later_element_count, monkeypatch
):
    # Global variables that exceed the limit of the trace must not hide a nearer class.
    monkeypatch.setitem(globals(), "large_value", [[[] for _ in range(200)] for _ in range(200)])

    class Registry:
        coroutines = []

    async def transfer(tx):
        tx.add(b"debit", -1)
        Registry.coroutines += [credit_later(tx), *[None] * later_element_count]

    with contextlib.suppress(tillerkv.InvalidArgumentError):
        run_function(shared_cluster, transfer)
    Registry.coroutines[0].close()
    assert db.snapshot().get(b"debit") is None


@pytest.mark.xfail(strict=True, reason="the task has the same references as a correct background task")
@pytest.mark.parametrize("location", ["attribute", "context", "explicit_commit"])
def test_late_work_that_resembles_a_background_task_writes_nothing(db, shared_cluster, location):
    account = Account()

    async def credit_through_context():
        await asyncio.sleep(3600)
        current_transaction.get().add(b"credit", 1)

    async def transfer(tx):
        account.tx = tx
        current_transaction.set(tx)
        tx.add(b"debit", -1)
        asyncio.create_task(account.credit_later() if location == "attribute" else credit_through_context())

    async def commit_transfer(database):
        if location != "explicit_commit":
            return await database.run(transfer)
        tx = database.begin()
        tx.add(b"debit", -1)
        asyncio.create_task(credit_later(tx))
        await tx.commit()

    with contextlib.suppress(tillerkv.InvalidArgumentError):
        run_with_database(shared_cluster, commit_transfer)
    assert db.snapshot().get(b"debit") is None


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("start_transaction", [lambda tx: None, lambda tx: tx.get(b"key"), lambda tx: tx.clear(b"key")])
def test_call_after_the_run_fails(shared_cluster, start_transaction, is_cached):
    account = Account()

    def keep_transaction(tx):
        account.tx = tx
        return start_transaction(tx)

    async def call_late():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            cache_ranges = [(b"a", b"z")] if is_cached else []
            async with await database.open_session(b"late_call", cache_ranges=cache_ranges) as session:
                await session.run(keep_transaction)
                with pytest.raises(tillerkv.InvalidArgumentError):
                    account.tx.add(b"credit", 1)
                with pytest.raises(tillerkv.InvalidArgumentError):
                    await account.tx.get(b"key")

    asyncio.run(call_late())


async def run_in_block(database, function):
    async with database.begin() as tx:
        await function(tx)


@pytest.mark.parametrize("has_mistake", [False, True])
@pytest.mark.parametrize("start_call", [run_in_block, tillerkv.aio.Database.run])
@pytest.mark.parametrize("depth", [1, 2, 6])
def test_cancellation_exempts_only_the_tasks_that_it_reaches(db, shared_cluster, start_call, depth, has_mistake):
    async def transfer(tx):
        call = credit_later(tx)
        for _ in range(depth):
            call = asyncio.wait_for(call, 3600)
        task = asyncio.create_task(call)
        if has_mistake:
            asyncio.create_task(credit_later(tx))
        for _ in range(depth + 1):
            await asyncio.sleep(0)
        tx.add(b"debit", -1)
        task.cancel()

    with pytest.raises(tillerkv.InvalidArgumentError) if has_mistake else contextlib.nullcontext():
        run_with_database(shared_cluster, lambda database: start_call(database, transfer))
    assert (db.snapshot().get(b"debit") is None) == has_mistake


@pytest.mark.parametrize("start_call", [run_in_block, tillerkv.aio.Database.run])
@pytest.mark.parametrize("depth", [3, 20])
def test_abandoned_generator_pipeline_commits(db, shared_cluster, start_call, depth):
    async def generate_values(tx, level):
        if level == depth:
            yield await tx.get(b"debit")
        async for value in generate_values(tx, level + 1):
            yield value

    async def transfer(tx):
        values = generate_values(tx, 1)
        async for _ in values:
            break
        tx.set(b"debit", b"1")

    run_with_database(shared_cluster, lambda database: start_call(database, transfer))
    assert db.snapshot().get(b"debit") == b"1"


async def gather_in_block(database):
    async with database.begin() as tx:
        tasks = [asyncio.create_task(tx.get(key)) for key in (b"a", b"b")]
        await asyncio.gather(*tasks)


async def catch_error_of_helper(database):
    async def load_item(tx):
        await tx.get(b"a")
        raise LookupError

    async def catch_error(tx):
        with contextlib.suppress(LookupError):
            await asyncio.wait_for(load_item(tx), 3600)

    await database.run(catch_error)


@pytest.mark.parametrize("start_call", [gather_in_block, catch_error_of_helper])
def test_finished_work_causes_no_traversal_of_all_tasks(shared_cluster, start_call):
    async def count_traversals(database):
        with unittest.mock.patch.object(asyncio, "all_tasks", wraps=asyncio.all_tasks) as all_tasks:
            await start_call(database)
        return all_tasks.call_count

    assert run_with_database(shared_cluster, count_traversals) == 0


@pytest.mark.parametrize("base", [dict, list, set, tuple])
def test_large_container_subclass_is_not_copied(shared_cluster, base):
    element_count = 500_000
    account = Account()
    account.scores = type("Scores", (base,), {})(dict.fromkeys(range(element_count)))

    async def keep_transaction(tx):
        account.tx = [[[tx]]]

    tracemalloc.start()
    try:
        run_function(shared_cluster, keep_transaction)
        assert tracemalloc.get_traced_memory()[1] < 4 * element_count
    finally:
        tracemalloc.stop()
