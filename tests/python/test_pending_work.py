"""The asyncio `run` fails if work that is pending when its function returns holds the transaction."""

import asyncio
import contextvars
import functools
import gc

import pytest

import tillerkv
import tillerkv.aio
from tillerkv import _references

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

current_transaction = contextvars.ContextVar("current_transaction")
actors = {}


@pytest.fixture(autouse=True)
def reset_search_times():
    _references._next_search_times.clear()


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


MISTAKES = {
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


def test_transaction_that_its_caller_keeps_causes_no_heap_search(shared_cluster, monkeypatch):
    account = Account()
    transactions = []

    async def keep_transaction(tx):
        tx.set(b"key", b"")
        account.tx = tx
        transactions.append(tx)
        current_transaction.set(tx)
        return tx

    monkeypatch.setattr(gc, "get_objects", lambda generation: pytest.fail("the heap was searched"))
    assert run_function(shared_cluster, keep_transaction).commit_id


def test_search_without_a_result_is_repeated_only_for_another_reference(shared_cluster, monkeypatch):
    searches = []
    list_pending_work = _references._list_pending_work

    def record_search(*arguments):
        searches.append(None)
        return list_pending_work(*arguments)

    async def transfer(has_mistake, tx):
        actors["alice"] = Account(tx)
        if has_mistake:
            actors["task"] = asyncio.create_task(credit_later(tx))

    monkeypatch.setattr(_references, "_list_pending_work", record_search)
    monkeypatch.setattr(_references, "_SEARCH_INTERVAL_FACTOR", 1e12)
    for _ in range(3):
        run_function(shared_cluster, functools.partial(transfer, False))
    assert len(searches) == 1
    for _ in range(2):
        with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
            run_function(shared_cluster, functools.partial(transfer, True))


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
