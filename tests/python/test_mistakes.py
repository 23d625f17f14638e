"""The mistakes that only a Python program can make. None may commit a part of a transaction."""

import asyncio
import collections
import concurrent.futures
import contextlib
import contextvars
import os
import pathlib
import re
import subprocess
import sys
import threading
import time
import types
import weakref

import pytest

import tillerkv
import tillerkv.aio

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def run_async(addresses, function):
    async def call_function():
        async with tillerkv.aio.connect(addresses) as database:
            return await function(database)

    return asyncio.run(call_function())


@pytest.mark.parametrize(
    "call",
    [
        lambda tx: tx.add(b"credit", 2**63),
        lambda tx: tx.add(b"credit", 9.5),
        lambda tx: tx.add(b"credit"),
        lambda tx: tx.set(b"credit", "text"),
        lambda tx: tx.set(b"credit", b"", ttl=5),
        lambda tx: tx.clear(None),
        lambda tx: tx.clear_range(b"a", "b"),
        lambda tx: tx.append_row("prefix", b""),
        lambda tx: tx.set_versionstamped_key(bytes(8), -1, b""),
        lambda tx: tx.get("text"),
        lambda tx: tx.get(b"key", b"default"),
        lambda tx: tx.get_many(),
        lambda tx: tx.get_range(b"a", b"b", limt=1),
        lambda tx: tx.read(key=b"key"),
        lambda tx: tx.commit(sequense=1),
        lambda tx: tx.get_range(b"a", b"b", limit=-1),
        lambda tx: tx.read(ranges=[(b"a",)]),
        lambda tx: tx.watch(b"key", timeout=-1),
    ],
)
def test_caught_refusal_fails_the_transaction(db, shared_cluster, call):
    def transfer(tx):
        tx.add(b"debit", -10)
        with pytest.raises((TypeError, tillerkv.InvalidArgumentError)):
            call(tx)

    async def transfer_async(tx):
        tx.add(b"debit", -10)
        with pytest.raises((TypeError, tillerkv.InvalidArgumentError)):
            await call(tx)

    with pytest.raises(tillerkv.InvalidArgumentError, match="an earlier call raised"):
        db.run(transfer)
    with pytest.raises(tillerkv.InvalidArgumentError), db.begin() as tx:
        transfer(tx)
    with pytest.raises(tillerkv.InvalidArgumentError, match="an earlier call raised"):
        run_async(shared_cluster.addresses, lambda database: database.run(transfer_async))
    assert db.snapshot().get(b"debit") is None


async def add_item(tx):
    tx.set(b"bob", (await tx.get(b"bob") or b"") + b"sword")


def start_task(awaitable):
    task = asyncio.ensure_future(awaitable)
    task.add_done_callback(lambda task: task.cancelled() or task.exception())
    return task


async def leave_unstarted_task(tx):
    start_task(add_item(tx))


async def leave_reading_task(tx):
    start_task(add_item(tx))
    await asyncio.sleep(0)


async def omit_await(tx):
    add_item(tx)


class Inventory:
    def __init__(self, tx):
        self.tx = tx

    async def add_sword(self):
        await add_item(self.tx)


async def omit_await_of_method(tx):
    Inventory(tx).add_sword()


async def omit_await_of_commit(tx):
    tx.commit(b"billing", 9)


@pytest.mark.parametrize("is_run", [False, True])
@pytest.mark.parametrize(
    "make_mistake", [leave_unstarted_task, leave_reading_task, omit_await, omit_await_of_method, omit_await_of_commit]
)
def test_missing_await_fails_the_transaction(unused_address, make_mistake, is_run):
    # With no node, a read stays in progress, and a submitted commit would end as `unavailable`.
    async def give_item(tx):
        tx.clear(b"alice")
        await make_mistake(tx)

    async def commit_transaction(database):
        if is_run:
            return await database.run(give_item, timeout=20)
        async with database.begin(timeout=20) as tx:
            await give_item(tx)

    with pytest.raises(tillerkv.InvalidArgumentError, match="await"):
        run_async(unused_address, commit_transaction)


def test_read_that_its_task_has_not_received_fails_the_run(db, shared_cluster):
    async def give_item(tx):
        tx.clear(b"alice")
        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            await leave_reading_task(tx)
        time.sleep(0.1)  # The C++ client finishes the read meanwhile.

    db.run(lambda tx: tx.set(b"alice", b"sword"))
    with pytest.raises(tillerkv.InvalidArgumentError, match="await"):
        run_async(shared_cluster.addresses, lambda database: database.run(give_item))
    assert db.snapshot().get_range(b"", b"\xff") == [(b"alice", b"sword")]


def generate_writes(tx):
    yield tx.set(b"key", b"")


async def generate_writes_async(tx):
    yield tx.set(b"key", b"")


async def return_coroutine(tx):
    return add_item(tx)


@pytest.mark.parametrize(
    "function",
    [
        generate_writes,
        generate_writes_async,
        return_coroutine,
        lambda tx: (tx.clear(key) for key in [b"key"]),
        lambda tx: map(tx.clear, [b"key"]),
        lambda tx: [add_item(tx)],
        lambda tx: {"writes": generate_writes(tx)},
        lambda tx: [[{generate_writes(tx)}]],
        lambda tx: {"work": add_item(tx)},
        lambda tx: types.SimpleNamespace(writes=map(tx.clear, [b"key"])),
    ],
)
def test_run_rejects_a_lazy_function(db, shared_cluster, function):
    with pytest.raises((TypeError, tillerkv.InvalidArgumentError), match="after the commit|held the transaction"):
        db.run(function)
    with pytest.raises((TypeError, tillerkv.InvalidArgumentError), match="after the commit|held the transaction"):
        run_async(shared_cluster.addresses, lambda database: database.run(function))


UNAWAITED_COROUTINE_SCRIPT = """
import sys, tillerkv

async def add_credit(tx):
    tx.add(b"credit", 1)

def transfer(tx):
    tx.add(b"debit", -1)
    add_credit(tx)

tillerkv.connect(sys.argv[1]).run(transfer)
"""


def test_unawaited_coroutine_fails_a_blocking_transaction(db, shared_cluster):
    # A separate process, which does not import tillerkv.aio.
    environment = os.environ | {"PYTHONPATH": str(pathlib.Path(tillerkv.__file__).parents[1])}
    command = [sys.executable, "-c", UNAWAITED_COROUTINE_SCRIPT, shared_cluster.addresses]
    process = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
    assert "the transaction is invalid: coroutine 'add_credit' was never awaited" in process.stderr
    assert db.snapshot().get(b"debit") is None


def test_late_work_of_a_running_thread_writes_nothing(db):
    has_returned = threading.Event()

    def transfer(tx):
        tx.add(b"debit", -1)
        executor.submit(lambda: has_returned.wait(120) and tx.add(b"credit", 1))

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        with pytest.raises(tillerkv.InvalidArgumentError, match="weakref.proxy"):
            db.run(transfer)
        has_returned.set()
    assert db.snapshot().get(b"debit") is None


def test_cancelled_runs_do_not_block_their_hot_key(db, shared_cluster):
    async def cancel_runs(database):
        is_contended = asyncio.Event()

        async def increment(tx):
            count = int(await tx.get(b"count") or 0)
            if count >= 10:
                is_contended.set()
            await asyncio.sleep(0.002)
            tx.set(b"count", b"%d" % (count + 1))

        tasks = [asyncio.create_task(database.run(increment, timeout=600)) for _ in range(200)]
        await is_contended.wait()
        assert sum(task.cancel() for task in tasks) > 100
        # The exceptions keep the frames of the runs alive. Each kept ticket would delay the next run by 500 ms.
        exceptions = await asyncio.gather(*tasks, return_exceptions=True)
        await database.run(increment, timeout=20)
        return exceptions

    run_async(shared_cluster.addresses, cancel_runs)


EXIT_SCRIPT = """
import sys, threading, time, tillerkv
sys.setswitchinterval(0.0005)

def generate_keys():
    for index in range(100):
        yield b"%d" % index

def call_forever(function):
    while True:
        try:
            database.run(function)
        except tillerkv.Error:
            pass

database = tillerkv.connect(sys.argv[1])
for function in 16 * [lambda tx: tx.add(b"saves", 1), lambda tx: tx.get_many(generate_keys())]:
    threading.Thread(target=call_forever, args=[function], daemon=True).start()
time.sleep(0.1)
if sys.argv[2] == "close":
    database.close()
    time.sleep(0.1)
"""


def test_interpreter_exits_while_daemon_threads_are_in_calls(shared_cluster):
    environment = os.environ | {"PYTHONPATH": str(pathlib.Path(tillerkv.__file__).parents[1])}

    def run_process(mode):
        command = [sys.executable, "-c", EXIT_SCRIPT, shared_cluster.addresses, mode]
        process = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
        return process.returncode, re.sub(r"^the exit left \d+ calls of run unfinished; .*\n", "", process.stderr)

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        assert collections.Counter(executor.map(run_process, 6 * ["close", "open"])) == {(0, ""): 12}


def test_run_may_return_an_iterator_over_its_rows(db):
    db.run(lambda tx: tx.set(b"key", b""))
    assert list(db.run(lambda tx: (key for key, _ in tx.get_range(b"", b"\xff")))) == [b"key"]


current_transaction = contextvars.ContextVar("current_transaction")


global_transaction = None


class Item:
    def __init__(self, key):
        self.key = key

    def clear_row(self):
        global_transaction.clear(self.key)


@pytest.mark.parametrize(
    "create_result, uses_transaction",
    [
        (lambda keys: (key for key in keys), False),
        (lambda keys: map(Item, keys), False),
        (lambda keys: reversed(list(map(Item, keys))), False),
        (lambda keys: (item.key for item in map(Item, keys)), False),
        (lambda keys: (current_transaction.get().clear(key) for key in keys), True),
        (lambda keys: (global_transaction.clear(key) for key in keys), True),
        (lambda keys: (item.clear_row() for item in list(map(Item, keys))), True),
        (lambda keys: map(Item.clear_row, map(Item, keys)), True),
    ],
)
def test_iterator_is_refused_only_if_the_transaction_stays_reachable(db, create_result, uses_transaction):
    def list_items(tx):
        global global_transaction
        global_transaction = tx if uses_transaction else weakref.proxy(tx)
        current_transaction.set(global_transaction)
        return create_result([b"key"])

    with pytest.raises(TypeError, match="after the commit") if uses_transaction else contextlib.nullcontext():
        assert len(list(contextvars.copy_context().run(db.run, list_items))) == 1
