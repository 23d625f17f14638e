"""Timers and callbacks that hold the transaction. `run` searches all contexts, and `async with` only its own."""

import asyncio
import contextlib
import contextvars
import functools
import unittest.mock

import pytest
import test_pending_work
from test_pending_work import Account, credit_later, current_transaction, run_in_block, run_with_database

import tillerkv
import tillerkv.aio
from tillerkv import _references

report_small_heap = test_pending_work.report_small_heap


@contextlib.asynccontextmanager
async def open_transaction(database):
    async with database.begin() as tx:
        yield tx


async def run_in_generator_block(database, function):
    async with open_transaction(database) as tx:
        await function(tx)


async def run_in_exit_stack(database, function):
    async with contextlib.AsyncExitStack() as stack:
        tx = await stack.enter_async_context(database.begin())
        await function(tx)


async def run_in_block_of_variable(database, function):
    tx = database.begin()
    async with tx:
        await function(tx)


def add_credit(tx, *_):
    getattr(tx, "tx", tx).add(b"credit", 1)


def register_callback(future, callback, options):
    future.add_done_callback(callback, **options)
    return future


def start_timer(callback, options):
    return asyncio.get_running_loop().call_later(3600, callback, **options)


CALLS = [tillerkv.aio.Database.run, run_in_block, run_in_generator_block, run_in_exit_stack, run_in_block_of_variable]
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


def mark_undetected_block_work(request):
    reason = "a block identifies its work by the context, and lists no plain futures"
    request.applymarker(pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason))


def assert_is_refused(db, cluster, function):
    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_with_database(cluster, function)
    assert db.snapshot().get(b"debit") is None


@parametrize_context
@pytest.mark.parametrize("callback_name", CALLBACKS)
@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
@pytest.mark.parametrize("start_call", CALLS)
def test_pending_callback_fails_the_transaction(
    request, db, shared_cluster, start_call, scheduler_name, callback_name, options
):
    needs_heap_search = scheduler_name == "future" or (scheduler_name == "timer" and options is OPTIONS["explicit"])
    if needs_heap_search and start_call is not tillerkv.aio.Database.run:
        mark_undetected_block_work(request)

    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        pending_work.append(SCHEDULERS[scheduler_name](CALLBACKS[callback_name](tx), options))

    pending_work = []
    assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


@parametrize_context
@pytest.mark.parametrize("callback_name", [*CALLBACKS, "shared_variable"])
@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
def test_callback_in_a_variable_fails_the_block(request, db, shared_cluster, scheduler_name, callback_name, options):
    if scheduler_name == "future" or options is OPTIONS["explicit"] or (scheduler_name == "task" and options):
        mark_undetected_block_work(request)

    async def transfer_gold(database):
        async with database.begin() as tx:
            tx.add(b"debit", -1)
            callback = CALLBACKS[callback_name](tx) if callback_name in CALLBACKS else lambda *_: add_credit(tx)
            return SCHEDULERS[scheduler_name](callback, options)

    assert_is_refused(db, shared_cluster, transfer_gold)


@pytest.mark.parametrize("start_call", CALLS)
def test_task_with_explicit_context_fails_the_transaction(request, db, shared_cluster, start_call):
    if start_call is not tillerkv.aio.Database.run:
        mark_undetected_block_work(request)

    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        asyncio.create_task(credit_later(tx), context=contextvars.Context())

    assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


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
def test_callback_from_before_the_block_may_hold_the_transaction(db, shared_cluster, scheduler_name, is_closure):
    async def debit_account(database):
        tx = database.begin()
        callback = (lambda *_: tx.commit_id) if is_closure else functools.partial(getattr, tx, "commit_id")
        work = SCHEDULERS[scheduler_name](callback, {})
        async with tx, asyncio.timeout(7200):
            tx.add(b"debit", -1)
        work.cancel()

    run_with_database(shared_cluster, debit_account)
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
@pytest.mark.parametrize("start_call", CALLS)
def test_older_callback_may_share_an_actor_that_keeps_the_transaction(db, shared_cluster, start_call, scheduler_name):
    async def run_actor(database):
        async def debit_account(tx):
            account.tx, cycle = tx, [tx]
            cycle.append(cycle)
            tx.add(b"debit", -1)

        account = Account()
        work = SCHEDULERS[scheduler_name](lambda *_: account, {})
        await start_call(database, debit_account)
        work.cancel()

    run_with_database(shared_cluster, run_actor)
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("begin_transaction", [tillerkv.aio.Database.begin, open_transaction])
def test_variables_of_a_block_cause_no_heap_search(shared_cluster, begin_transaction):
    async def read_keys(database):
        await database.run(lambda tx: None)  # The first wait of a loop registers a reader, which copies the context.
        async with begin_transaction(database) as tx:

            async def read_key(key):
                return await tx.get(key)

            account.tx, write_key = tx, tx.set
            current_transaction.set(tx)
            await asyncio.gather(*[read_key(key) for key in (b"a", b"b")])
            write_key(b"a", b"")

    account = Account()
    with unittest.mock.patch.object(_references, "list_all_work", return_value=[]) as list_all_work:
        run_with_database(shared_cluster, read_keys)
    assert list_all_work.call_count == 0


async def create_reference_cycle(tx):
    cycle = [tx]
    cycle.append(cycle)


async def read_recursively(tx):
    async def read_node(depth):
        return await (read_node(depth - 1) if depth else tx.get(b"node"))

    await read_node(2)


async def read_first_row(tx):
    async def iterate_rows():
        while True:
            yield await tx.get(b"row")

    async for row in iterate_rows():
        return row


@pytest.mark.parametrize("use_transaction", [create_reference_cycle, read_recursively, read_first_row])
def test_block_whose_variable_is_a_parameter_commits_without_a_heap_search(db, shared_cluster, use_transaction):
    async def debit_account(database, tx=None):
        async with database.begin() as tx:
            await use_transaction(tx)
            tx.add(b"debit", -1)

    with unittest.mock.patch.object(_references, "list_all_work", wraps=_references.list_all_work) as list_all_work:
        run_with_database(shared_cluster, lambda database: asyncio.create_task(debit_account(database)))
    assert db.snapshot().get(b"debit") is not None
    assert list_all_work.call_count == 0


@pytest.mark.parametrize("is_closure", [False, True])
@pytest.mark.parametrize("start_call", CALLS)
def test_timer_may_call_a_shared_actor_that_keeps_the_transaction(db, shared_cluster, start_call, is_closure):
    class CallableAccount(Account):
        def __call__(self):
            pass

    async def run_actor(database):
        async def debit_account(tx):
            account.tx = tx
            await create_reference_cycle(tx)
            tx.add(b"debit", -1)
            start_timer(callback, {})

        account = CallableAccount()
        callback = (lambda: account()) if is_closure else account
        await start_call(database, debit_account)

    run_with_database(shared_cluster, run_actor)
    assert db.snapshot().get(b"debit") is not None


class CreditCallback(Account):
    def __call__(self, future):
        add_credit(self)


def test_shared_actor_may_be_the_callback_of_an_older_future(db, shared_cluster):
    class StoppableAccount(Account):
        def __call__(self, future):
            self.is_stopped = True

    async def run_actor(database):
        async def debit_account(tx):
            account.tx = tx
            tx.add(b"debit", -1)

        account, shutdown_future = StoppableAccount(), asyncio.Future()
        shutdown_future.add_done_callback(account)
        await database.run(debit_account)

    with unittest.mock.patch.object(_references, "has_unknown_references", lambda *_: True):
        run_with_database(shared_cluster, run_actor)
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("context_name", ["inherited", "explicit"])
def test_callable_object_of_a_future_fails_the_run(request, db, shared_cluster, context_name):
    if context_name == "explicit":
        reason = "outside the context of the run, only functions, methods and partials count as callbacks"
        request.applymarker(pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason))

    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        futures.append(SCHEDULERS["future"](CreditCallback(tx), OPTIONS[context_name]))

    futures = []
    assert_is_refused(db, shared_cluster, lambda database: database.run(transfer_gold))


@pytest.mark.parametrize("start_call", CALLS)
def test_result_of_a_finished_gather_child_allows_the_commit(db, shared_cluster, start_call):
    async def load_account(tx):
        return Account(tx)

    async def raise_error():
        raise ConnectionError

    async def debit_account(tx):
        with contextlib.suppress(ConnectionError):
            await asyncio.gather(load_account(tx), raise_error(), asyncio.sleep(3600))
        tx.add(b"debit", -1)

    run_with_database(shared_cluster, lambda database: start_call(database, debit_account))
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.xfail(strict=True, reason="without the block's context, the work equals work from before the block")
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
    # The loop's reader of completions would otherwise keep the context of the first block.
    tillerkv.aio._get_waiters(asyncio.get_running_loop())
    async with database.begin() as tx:
        account = Account(tx)
        start_work(tx)
        await asyncio.wait_for(tx.get(b"key"), 3600)
        account.tx.add(b"debit", -1)


@pytest.mark.parametrize("block_count", [1, 8])
def test_block_with_a_finished_wait_for_lists_no_tasks(db, shared_cluster, block_count):
    async def count_listings(database):
        with unittest.mock.patch.object(asyncio, "all_tasks", wraps=asyncio.all_tasks) as spy:
            await asyncio.gather(*(write_after_wait_for(database, lambda tx: None) for _ in range(block_count)))
        return spy.call_count

    assert run_with_database(shared_cluster, count_listings) == 0
    assert db.snapshot().get(b"debit") is not None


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
