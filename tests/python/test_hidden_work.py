"""Unawaited work that earlier checks missed, and correct programs that they refused; see journal/bugs."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import gc

import pytest
from test_blocking import run_script
from test_reachability import CALLS, MISTAKES, RUNS, Account, assert_is_refused, leave_old_cycle, run_with_database

import tillerkv

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("start_call", CALLS)
def test_future_callback_that_is_ready_in_any_iteration_causes_no_partial_commit(db, shared_cluster, start_call):
    async def check_callback(database, iteration_count):
        loop = asyncio.get_running_loop()
        future = loop.create_future()

        def complete_future(remaining_count):
            if remaining_count:
                loop.call_soon(complete_future, remaining_count - 1, context=contextvars.Context())
            else:
                future.set_result(None)

        async def transfer_gold(tx):
            tx.add(b"debit", 1)
            future.add_done_callback(lambda _: tx.add(b"credit", 1))
            complete_future(iteration_count)

        try:
            await start_call(database, transfer_gold)
        except tillerkv.InvalidArgumentError as error:
            assert "held the transaction" in str(error)

    async def check_callbacks(database):
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        for iteration_count in range(12):
            await check_callback(database, iteration_count)
            snapshot = db.snapshot()
            assert snapshot.get(b"debit") == snapshot.get(b"credit"), iteration_count

    run_with_database(shared_cluster, check_callbacks)


@pytest.mark.parametrize("mistake_name", ["closures", "methods", "timer", "stored_coroutine"])
def test_frame_of_a_handled_exception_hides_no_work(db, shared_cluster, mistake_name):
    async def raise_lookup_error():
        raise LookupError

    async def transfer_gold(tx):
        with contextlib.suppress(LookupError):
            await asyncio.wait_for(raise_lookup_error(), 3600)
        tx.add(b"debit", -1)
        stored_work.append(MISTAKES[mistake_name](tx))

    stored_work = []
    assert_is_refused(db, shared_cluster, lambda database: database.run(transfer_gold))


@pytest.mark.parametrize("generation", [1, 2])
@pytest.mark.parametrize("mistake_name", ["stored_coroutine", "future_callback"])
def test_promoted_work_in_a_large_heap_fails_the_run(db, shared_cluster, mistake_name, generation):
    def store_work(tx):
        tx.add(b"debit", -1)
        registry[0].append(MISTAKES[mistake_name](tx))
        registry.extend([] for _ in range(100_000))
        gc.collect(generation)

    registry = [[]]
    assert_is_refused(db, shared_cluster, lambda database: database.run(store_work))


@pytest.mark.parametrize("start_call", RUNS)
def test_unawaited_task_whose_read_completes_at_once_fails_the_run(db, shared_cluster, start_call):
    async def pay_gold():
        if await account.tx.get(b"gold") is None:
            raise LookupError

    async def buy_sword(tx):
        account.tx = tx
        asyncio.create_task(pay_gold()).add_done_callback(lambda task: task.cancelled() or task.exception())
        tx.set(b"sword", b"")

    account = Account()
    with pytest.raises(tillerkv.InvalidArgumentError, match="await"):
        run_with_database(shared_cluster, lambda database: start_call(database, buy_sword))
    assert db.snapshot().get(b"sword") is None


def test_concurrent_checks_of_several_threads_refuse_no_correct_run(db, shared_cluster):
    async def add_one(tx):
        tx.add(b"count", 1)
        await leave_old_cycle(tx)

    async def repeat_runs(database):
        for _ in range(3):
            await database.run(add_one, timeout=120)

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda _: run_with_database(shared_cluster, repeat_runs), range(4)))
    assert db.snapshot().get(b"count") == (12).to_bytes(8, "little")


def test_cancelled_group_does_not_retain_returned_runs(db, shared_cluster):
    def count_records():
        gc.collect()
        return sum(type(value) is tillerkv.RunRecord for value in gc.get_objects())

    async def run_after_cancellation(database, deadline):
        with contextlib.suppress(asyncio.CancelledError):
            deadline.reschedule(0)
            await asyncio.Event().wait()
        for _ in range(3):
            await database.run(lambda tx: tx.add(b"count", 1), record=tillerkv.RunRecord())
            record_counts.append(count_records())

    async def cancel_worker(database):
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(None) as deadline, asyncio.TaskGroup() as group:
                group.create_task(run_after_cancellation(database, deadline))

    record_counts = []
    run_with_database(shared_cluster, cancel_worker)
    assert record_counts[2] <= record_counts[0]


def commit_after_interrupted_collection(cluster, prepare_signal, has_audit_hook=False):
    script = f"""
import _thread, asyncio, functools, gc, operator, signal, sys, tillerkv.aio

# These are C functions, so the signal handler runs only in the next Python code.
send_signal = functools.partial(_thread.interrupt_main, signal.SIGUSR1)
collect_garbage = functools.partial(gc.collect, 1)

class Cycle:
    __del__ = staticmethod(send_signal)

def create_garbage():
    cycle = Cycle()
    cycle.cycle = cycle

async def transfer_gold():
    async with tillerkv.aio.connect("{cluster.addresses}") as db:
        gc.collect()
        (tx := db.begin()).add(b"debit", -1)
        asyncio.get_running_loop().call_later(3600, tx.add, b"credit", 1)
        try:
            list(map(operator.call, [{prepare_signal}, collect_garbage]))
        except KeyboardInterrupt:
            print("interrupted")
        await tx.commit()

if {has_audit_hook}:
    sys.addaudithook(lambda event, arguments: None)
gc.disable()
signal.signal(signal.SIGUSR1, signal.default_int_handler)
asyncio.run(transfer_gold())
"""
    return run_script(script)


@pytest.mark.parametrize("prepare_signal", ["send_signal", "create_garbage"], ids=["before", "during"])
def test_signal_during_a_collection_is_raised_and_hides_no_work(db, shared_cluster, prepare_signal):
    result = commit_after_interrupted_collection(shared_cluster, prepare_signal)
    assert (result.stdout, db.snapshot().get(b"debit")) == ("interrupted\n", None), result.stderr
    assert "held the transaction" in result.stderr


def test_signal_in_an_audit_hook_hides_no_work(db, shared_cluster):
    result = commit_after_interrupted_collection(shared_cluster, "send_signal", has_audit_hook=True)
    assert db.snapshot().get(b"debit") is None and "held the transaction" in result.stderr, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="gc.get_objects calls the hook inside the collection")
def test_signal_in_an_audit_hook_is_raised(shared_cluster):
    result = commit_after_interrupted_collection(shared_cluster, "send_signal", has_audit_hook=True)
    assert result.stdout == "interrupted\n"
