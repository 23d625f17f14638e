"""The commit is refused if the transaction is still reachable when its function or `async with` block ends."""

import asyncio
import collections
import concurrent.futures
import contextlib
import contextvars
import copy
import functools
import gc
import logging.handlers
import threading
import unittest.mock
import weakref

import anyio
import pytest

import tillerkv
import tillerkv.aio
from tillerkv._forward_search import find_reachable_objects

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

current_transaction = contextvars.ContextVar("current_transaction")
stored_objects = []


@pytest.fixture(autouse=True)
def clear_stored_objects():
    yield
    stored_objects.clear()


def run_with_database(cluster, function):
    async def call_function():
        async with tillerkv.aio.connect(cluster.addresses) as database:
            return await function(database)

    return asyncio.run(call_function())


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


async def run_in_block(database, function):
    async with database.begin() as tx:
        await function(tx)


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


class CreditCallback(Account):
    def __call__(self, future):
        add_credit(self)


async def run_in_cached_session(database, function):
    async with await database.open_session(b"reachability", cache_ranges=[(b"a", b"z")]) as session:
        await session.run(function)


RUNS = [tillerkv.aio.Database.run, run_in_cached_session]
CALLS = [*RUNS, run_in_block, run_in_generator_block, run_in_exit_stack, run_in_block_of_variable]


def add_done_callback(future, callback, **options):
    future.add_done_callback(callback, **options)
    return future


def start_timer(*arguments, **options):
    asyncio.get_running_loop().call_later(3600, *arguments, **options)


def start_worker(tx):
    async def serve_queue():
        while item := await queue.get():
            add_credit(item)

    queue = asyncio.Queue()
    queue.put_nowait(tx)
    return asyncio.create_task(serve_queue(), context=contextvars.Context())


def leave_coroutine_in_ended_frame(tx):
    pending_credit = credit_later(tx)
    try:
        raise LookupError(pending_credit.__name__)
    except LookupError as error:
        return error


MISTAKES = {
    "task": lambda tx: asyncio.create_task(credit_later(tx)) and None,
    "task_with_context": lambda tx: asyncio.create_task(credit_later(tx), context=contextvars.Context()),
    "wait_for": lambda tx: asyncio.create_task(asyncio.wait_for(credit_later(tx), 3600)),
    "closures": start_closures,
    "methods": start_methods,
    "large_container": lambda tx: start_task_with_container([tx, *([] for _ in range(10_000))]),
    "deep_container": lambda tx: start_task_with_container(functools.reduce(lambda inner, _: [inner], range(100), tx)),
    "future_callback": lambda tx: add_done_callback(asyncio.Future(), functools.partial(add_credit, tx)),
    "callable_object": lambda tx: add_done_callback(
        asyncio.Future(), CreditCallback(tx), context=contextvars.Context()
    ),
    "stored_coroutine": credit_later,
    "stored_read": lambda tx: tx.get(b"credit"),
    "coroutine_in_ended_frame": leave_coroutine_in_ended_frame,
    "timer": lambda tx: start_timer(tx.add, b"credit", 1),
    "timer_with_context": lambda tx: start_timer(lambda: add_credit(tx), context=contextvars.Context()),
    "idle_worker": start_worker,
    "attribute": Account,
    "context_variable": lambda tx: current_transaction.set(tx) and None,
}


def assert_is_refused(db, cluster, function):
    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        run_with_database(cluster, function)
    assert db.snapshot().get(b"debit") is None


@pytest.mark.parametrize("mistake_name", MISTAKES)
@pytest.mark.parametrize("start_call", CALLS[:4])
def test_reachable_transaction_is_refused(db, shared_cluster, start_call, mistake_name):
    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        stored_objects.append(MISTAKES[mistake_name](tx))

    assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


@pytest.mark.parametrize("work_name", ["task", "coroutine", "timer", "shared_object"])
def test_work_that_shares_a_variable_of_the_block_is_refused(db, shared_cluster, work_name):
    async def transfer_gold(database):
        async with database.begin() as tx:
            tx.add(b"debit", -1)
            account = Account(tx)
            work = {
                "task": lambda: asyncio.create_task(account.credit_later()),
                "coroutine": account.credit_later,
                "timer": lambda: start_timer(lambda: add_credit(tx)),
                "shared_object": lambda: stored_objects.append(account),
            }[work_name]()
        return work

    assert_is_refused(db, shared_cluster, transfer_gold)


@pytest.mark.parametrize("start_call", CALLS)
def test_callback_that_runs_during_the_check_is_refused(db, shared_cluster, start_call):
    def credit_after(iteration_count, tx):
        if iteration_count:
            asyncio.get_running_loop().call_soon(credit_after, iteration_count - 1, tx)
        else:
            add_credit(tx)

    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        credit_after(iteration_count, tx)

    for iteration_count in [*range(1, 30), 200]:
        assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


@pytest.mark.parametrize("start_call", CALLS[:3])
def test_check_does_not_collect_an_unfinished_task(db, shared_cluster, start_call, request):
    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        start_closures(tx)

    gc.disable()
    request.addfinalizer(gc.enable)
    assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


async def load_account(tx):
    await tx.get(b"account")
    return Account(tx)


async def load_missing_item(tx):
    accounts = [Account(tx) for _ in range(2000)]
    await accounts[0].tx.get(b"item")
    raise LookupError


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


async def gather_accounts(tx):
    await asyncio.gather(load_account(tx), asyncio.wait_for(load_account(tx), 3600))


async def keep_finished_task(tx):
    stored_objects.append(asyncio.create_task(tx.get(b"item")))
    await stored_objects[-1]


async def start_unrelated_task(tx):
    stored_objects.append(asyncio.create_task(asyncio.sleep(3600)))


async def keep_proxy(tx):
    stored_objects.append(Account(weakref.proxy(tx)))
    current_transaction.set(weakref.proxy(tx))
    await current_transaction.get().get(b"item")


async def catch_error_of_wait_for(tx):
    with contextlib.suppress(LookupError):
        await asyncio.wait_for(load_missing_item(tx), 3600)


async def catch_error_of_task_group(tx):
    with contextlib.suppress(Exception):
        async with asyncio.TaskGroup() as group:
            group.create_task(load_missing_item(tx))


async def store_exceptions(tx):
    stored_objects.extend(await asyncio.gather(load_missing_item(tx), return_exceptions=True))


async def log_error_to_buffer(tx):
    logger = logging.Logger("buffered")
    logger.addHandler(logging.handlers.BufferingHandler(100))
    stored_objects.append(logger)
    await read_recursively(tx)
    try:
        await load_missing_item(tx)
    except LookupError:
        logger.exception("missing item")


async def leave_old_cycle(tx):
    cycle = [tx]
    cycle.append(cycle)
    gc.collect()


async def cancel_nested_task(tx):
    call = credit_later(tx)
    for _ in range(6):
        call = asyncio.wait_for(call, 3600)
    stored_objects.append(asyncio.create_task(call))
    for _ in range(7):
        await asyncio.sleep(0)
    stored_objects[-1].cancel()


async def abandon_generator_pipeline(tx):
    async def generate_values(level):
        if level == 20:
            yield await tx.get(b"debit")
        async for value in generate_values(level + 1):
            yield value

    await generate_values(1).__anext__()


async def write_in_thread(tx):
    await asyncio.to_thread(add_credit, tx)


async def store_attribute_error(tx):
    try:
        Account(tx).missing_attribute
    except AttributeError as error:
        stored_objects.append(error)


async def write_in_anyio_thread(tx):
    await anyio.to_thread.run_sync(add_credit, tx)
    await anyio.to_thread.run_sync(lambda: add_credit(tx))


async def cancel_timers_whose_context_has_the_transaction(tx):
    start_timer(print)  # An earlier timer keeps the cancelled ones in the event loop.
    token = current_transaction.set(tx)
    async with asyncio.timeout(7200):
        await asyncio.wait_for(tx.get(b"item"), 7200)
    current_transaction.reset(token)


async def catch_first_error_of_gather(tx):
    async def create_account(tx):
        return Account(tx)

    async def raise_error():
        raise LookupError

    with contextlib.suppress(LookupError):
        await asyncio.gather(create_account(tx), raise_error(), asyncio.sleep(3600))


async def cancel_work_with_callbacks(tx):
    future = add_done_callback(asyncio.Future(), lambda future: future.cancelled() or add_credit(tx))
    timer = asyncio.get_running_loop().call_later(3600, add_credit, tx)
    await asyncio.sleep(0)
    future.cancel()
    timer.cancel()


CORRECT_FUNCTIONS = [
    store_attribute_error,
    write_in_anyio_thread,
    cancel_timers_whose_context_has_the_transaction,
    catch_first_error_of_gather,
    cancel_work_with_callbacks,
    create_reference_cycle,
    read_recursively,
    read_first_row,
    gather_accounts,
    keep_finished_task,
    start_unrelated_task,
    keep_proxy,
    catch_error_of_wait_for,
    catch_error_of_task_group,
    store_exceptions,
    log_error_to_buffer,
    leave_old_cycle,
    cancel_nested_task,
    abandon_generator_pipeline,
    write_in_thread,
]


@pytest.mark.parametrize("use_transaction", CORRECT_FUNCTIONS)
@pytest.mark.parametrize("start_call", CALLS)
def test_correct_function_commits(db, shared_cluster, start_call, use_transaction):
    async def debit_account(tx):
        tx.add(b"debit", -1)
        await use_transaction(tx)

    run_with_database(shared_cluster, lambda database: start_call(database, debit_account))
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("begin_transaction", [tillerkv.aio.Database.begin, open_transaction])
def test_local_variables_of_a_block_cause_no_visit_of_the_heap(db, shared_cluster, begin_transaction):
    async def write_keys(database):
        async with begin_transaction(database) as tx:
            accounts = await asyncio.gather(*[load_account(tx) for _ in range(10)])
            write_key, read_key = accounts[0].tx.set, lambda key: tx.get(key)
            write_key(b"debit", await read_key(b"a") or b"")

    with unittest.mock.patch.multiple(gc, collect=None, get_referrers=None):
        run_with_database(shared_cluster, write_keys)
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("has_cycle", [False, True])
def test_block_may_keep_a_large_object_graph_in_its_variables(db, shared_cluster, has_cycle):
    async def debit_account(database):
        async with database.begin() as tx:
            guild = Account(tx)
            guild.members = [Account(tx) for _ in range(3000)]
            for member in guild.members:
                member.guild = guild if has_cycle else None
            tx.add(b"debit", -1)

    run_with_database(shared_cluster, debit_account)
    assert db.snapshot().get(b"debit") is not None


def test_blocking_function_may_use_a_thread_pool(db):
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        for _ in range(200):
            db.run(lambda tx: list(executor.map(add_credit, [tx] * 4)))
    assert db.snapshot().get(b"credit") == (800).to_bytes(8, "little")


def test_pool_thread_may_stall_after_its_result(db):
    def credit_in_thread(tx):
        future = executor.submit(lambda: has_callback.wait(120) and add_credit(tx))
        future.add_done_callback(lambda _: has_committed.wait(120))
        has_callback.set()
        future.result()

    has_callback, has_committed = threading.Event(), threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        try:
            db.run(credit_in_thread)
        finally:
            has_committed.set()
    assert db.snapshot().get(b"credit") is not None


@pytest.mark.parametrize("has_proxy", [False, True])
def test_call_after_the_commit_raises_and_the_earlier_writes_stand(db, shared_cluster, has_proxy):
    def debit_account(tx):
        tx.add(b"debit", -1)
        return weakref.proxy(tx)

    async def call_late(database):
        if has_proxy:
            tx = await database.run(debit_account)
        else:
            debit_account(tx := database.begin())
            await tx.commit()
        with pytest.raises(ReferenceError if has_proxy else tillerkv.InvalidArgumentError):
            tx.add(b"credit", 1)

    run_with_database(shared_cluster, call_late)
    assert [key for key, _ in db.snapshot().get_range(b"a", b"z")] == [b"debit"]


def test_copy_of_handle_counts_as_reference(db):
    copies = []
    with pytest.raises(tillerkv.Error, match="weakref.proxy"):
        db.run(lambda tx: (tx.set(b"debit", b"1"), copies.append(copy.copy(tx))))
    assert db.snapshot().get(b"debit") is None


def test_forward_search_expands_no_large_container():
    cache = collections.OrderedDict((index, []) for index in range(10_000))
    assert list(find_reachable_objects([[cache]]).values()) == [cache]
