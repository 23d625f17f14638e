"""Timers and callbacks that hold the transaction fail it in every context. Those that hold a proxy do not."""

import asyncio
import contextvars
import functools
import weakref

import pytest
from test_reachability import (
    CALLS,
    Account,
    add_credit,
    assert_is_refused,
    create_reference_cycle,
    current_transaction,
    run_with_database,
)

import tillerkv.aio

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def register_callback(future, callback, options):
    future.add_done_callback(callback, **options)
    return future


def start_timer(callback, options):
    return asyncio.get_running_loop().call_later(3600, callback, **options)


SCHEDULERS = {
    "timer": start_timer,
    "future": lambda *arguments: register_callback(asyncio.Future(), *arguments),
    "task": lambda *arguments: register_callback(asyncio.create_task(asyncio.sleep(3600)), *arguments),
}


CALLBACKS = {
    "closure": lambda tx: lambda *_: add_credit(tx),
    "partial": lambda tx: functools.partial(add_credit, Account(tx)),
}


OPTIONS = {"inherited": {}, "explicit": {"context": contextvars.Context()}, "none": {"context": None}}


parametrize_context = pytest.mark.parametrize("options", OPTIONS.values(), ids=list(OPTIONS))


@parametrize_context
@pytest.mark.parametrize("callback_name", CALLBACKS)
@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
@pytest.mark.parametrize("start_call", CALLS)
def test_pending_callback_fails_the_transaction(db, shared_cluster, start_call, scheduler_name, callback_name, options):
    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        pending_work.append(SCHEDULERS[scheduler_name](CALLBACKS[callback_name](tx), options))

    pending_work = []
    assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


@parametrize_context
@pytest.mark.parametrize("callback_name", [*CALLBACKS, "shared_variable"])
@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
def test_callback_in_a_variable_fails_the_block(db, shared_cluster, scheduler_name, callback_name, options):
    async def transfer_gold(database):
        async with database.begin() as tx:
            tx.add(b"debit", -1)
            callback = CALLBACKS[callback_name](tx) if callback_name in CALLBACKS else lambda *_: add_credit(tx)
            return SCHEDULERS[scheduler_name](callback, options)

    assert_is_refused(db, shared_cluster, transfer_gold)


@parametrize_context
@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
@pytest.mark.parametrize("start_call", CALLS)
def test_callback_of_cancelled_work_allows_the_commit(db, shared_cluster, start_call, scheduler_name, options):
    async def debit_account(tx):
        cycle = [tx]
        cycle.append(cycle)
        tx.add(b"debit", -1)
        work = SCHEDULERS[scheduler_name](lambda future: future.cancelled() or add_credit(tx), options)
        await asyncio.sleep(0)
        work.cancel()

    run_with_database(shared_cluster, lambda database: start_call(database, debit_account))
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("is_closure", [False, True])
@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
def test_callback_from_before_the_block_may_hold_a_proxy(db, shared_cluster, scheduler_name, is_closure):
    async def debit_account(database):
        tx = database.begin()
        proxy = weakref.proxy(tx)
        callback = (lambda *_: proxy.commit_id) if is_closure else functools.partial(getattr, proxy, "commit_id")
        work = SCHEDULERS[scheduler_name](callback, {})
        async with tx, asyncio.timeout(7200):
            tx.add(b"debit", -1)
        work.cancel()

    run_with_database(shared_cluster, debit_account)
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
@pytest.mark.parametrize("start_call", CALLS)
def test_older_callback_may_share_an_actor_that_keeps_a_proxy(db, shared_cluster, start_call, scheduler_name):
    async def run_actor(database):
        async def debit_account(tx):
            account.tx, cycle = weakref.proxy(tx), [tx]
            cycle.append(cycle)
            tx.add(b"debit", -1)

        account = Account()
        work = SCHEDULERS[scheduler_name](lambda *_: account, {})
        await start_call(database, debit_account)
        work.cancel()

    run_with_database(shared_cluster, run_actor)
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("is_closure", [False, True])
@pytest.mark.parametrize("start_call", CALLS)
def test_timer_may_call_a_shared_actor_that_keeps_a_proxy(db, shared_cluster, start_call, is_closure):
    class CallableAccount(Account):
        def __call__(self):
            pass

    async def run_actor(database):
        async def debit_account(tx):
            account.tx = weakref.proxy(tx)
            await create_reference_cycle(tx)
            tx.add(b"debit", -1)
            start_timer(callback, {})

        account = CallableAccount()
        callback = (lambda: account()) if is_closure else account
        await start_call(database, debit_account)

    run_with_database(shared_cluster, run_actor)
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("work_name", ["task", "timer"])
def test_late_work_that_resembles_older_work_fails_the_block(db, shared_cluster, work_name):
    async def transfer_gold(database):
        tx = database.begin()
        async with tx:
            tx.add(b"debit", -1)
            if work_name == "task":
                asyncio.create_task(Account(tx).credit_later(), context=contextvars.Context())
            else:
                start_timer(lambda: add_credit(tx), OPTIONS["explicit"])

    assert_is_refused(db, shared_cluster, transfer_gold)


async def write_after_wait_for(database, start_work):
    # The loop removes a cancelled timer once no earlier one is pending.
    asyncio.get_running_loop().call_later(1800, print)
    async with database.begin() as tx:
        account = Account(tx)
        start_work(tx)
        await asyncio.wait_for(tx.get(b"key"), 3600)
        account.tx.add(b"debit", -1)


@pytest.mark.parametrize("changes_context", [False, True])
@pytest.mark.parametrize("work_name", ["task", "timer"])
def test_work_beside_a_finished_wait_for_fails_the_block(db, shared_cluster, work_name, changes_context):
    def start_work(tx):
        if changes_context:
            contextvars.ContextVar("request_id").set(1)
        if work_name == "task":
            asyncio.create_task(Account(tx).credit_later())
        else:
            asyncio.get_running_loop().call_later(3600, add_credit, tx)

    assert_is_refused(db, shared_cluster, lambda database: write_after_wait_for(database, start_work))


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
                last_transaction = weakref.proxy(tx)
            elif location == "attribute":
                account.tx = weakref.proxy(tx)
            elif location == "global":
                actors["bob"] = Account(weakref.proxy(tx))
            elif location == "context":
                current_transaction.set(weakref.proxy(tx))
            elif location == "cycle":
                cycle = [tx]
                cycle.append(cycle)
            tasks.append(asyncio.create_task(notify_player(actors.get("bob", account))))

        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            await asyncio.wait_for(database.run(transfer), 60)
        assert not tasks[-1].done()
        is_committed.set()
        await asyncio.gather(*tasks)

    actors = {}
    asyncio.run(run_with_background_task())
    assert db.snapshot().get(b"debit") == b"1"
