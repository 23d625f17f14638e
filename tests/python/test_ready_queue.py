"""The check for pending work covers the ready queue of the event loop, in linear time."""

import asyncio
import contextvars
import random
import socket
import weakref

import pytest
import test_interruption_cleanup

import tillerkv
from tillerkv import _pending_work

run_with_database = test_interruption_cleanup.run_with_database


async def run_transaction(database, function, is_block):
    if not is_block:
        return await database.run(function, timeout=120)
    async with database.begin() as tx:
        await function(tx)


@pytest.mark.parametrize("is_block", [False, True])
def test_timer_that_is_due_in_any_iteration_causes_no_partial_commit(db, run_with_database, is_block):
    async def check_timer(database, iteration_count):
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(lambda *_: None)
        loop.time = lambda: 0

        def advance_clock(remaining_count):
            if remaining_count:
                loop.call_soon(advance_clock, remaining_count - 1, context=contextvars.Context())
            else:
                loop.time = lambda: 2

        async def transfer_gold(tx):
            tx.add(b"debit", 1)
            loop.call_later(1, lambda: tx.add(b"credit", 1))
            advance_clock(iteration_count)

        try:
            await run_transaction(database, transfer_gold, is_block)
        except tillerkv.InvalidArgumentError as error:
            assert "held the transaction" in str(error)

    async def check_timers(database):
        for iteration_count in range(12):
            await check_timer(database, iteration_count)
            snapshot = db.snapshot()
            assert snapshot.get(b"debit") == snapshot.get(b"credit"), iteration_count

    run_with_database(check_timers)


@pytest.mark.parametrize(
    "is_block",
    [False, pytest.param(True, marks=pytest.mark.xfail(reason="the check of a block omits callbacks of futures"))],
)
def test_future_callback_that_is_ready_in_any_iteration_causes_no_partial_commit(db, run_with_database, is_block):
    async def check_callback(database, iteration_count):
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(lambda *_: None)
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
            await run_transaction(database, transfer_gold, is_block)
        except tillerkv.InvalidArgumentError as error:
            assert "held the transaction" in str(error)

    async def check_callbacks(database):
        for iteration_count in range(12):
            await check_callback(database, iteration_count)
            snapshot = db.snapshot()
            assert snapshot.get(b"debit") == snapshot.get(b"credit"), iteration_count

    run_with_database(check_callbacks)


@pytest.mark.xfail(reason="the check of a block identifies its timers by their context")
def test_timer_with_explicit_context_fails_its_block(run_with_database):
    async def transfer_gold(database):
        with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
            async with database.begin() as tx:
                tx.add(b"debit", 1)
                asyncio.get_running_loop().call_later(600, tx.add, b"credit", 1, context=contextvars.Context())

    run_with_database(transfer_gold)


def test_callback_with_explicit_context_fails_its_run(run_with_database):
    async def run_transfer(database):
        future = asyncio.Future()

        async def transfer_gold(tx):
            tx.add(b"debit", 1)
            future.add_done_callback(lambda _: tx.add(b"credit", 1), context=contextvars.Context())

        with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
            await database.run(transfer_gold)

    run_with_database(run_transfer)


@pytest.mark.parametrize("is_block", [False, True])
def test_concurrent_transactions_inspect_a_linear_number_of_handles(run_with_database, monkeypatch, is_block):
    transaction_count, access_count = 500, 0
    context_slot = asyncio.Handle._context

    def get_context(handle):
        nonlocal access_count
        access_count += 1
        return context_slot.__get__(handle)

    async def run_transactions(database):
        transactions, tasks, have_all_started = [], [], asyncio.Event()

        async def start_background_task(tx):
            transactions.append(tx)
            if len(transactions) == transaction_count:
                have_all_started.set()
            await have_all_started.wait()
            tasks.append(asyncio.create_task(asyncio.Event().wait()))

        calls = (run_transaction(database, start_background_task, is_block) for _ in range(transaction_count))
        await asyncio.gather(*calls)

    monkeypatch.setattr(asyncio.Handle, "_context", property(get_context, context_slot.__set__))
    run_with_database(run_transactions)
    assert transaction_count < access_count < 100 * transaction_count


def test_ready_owners_equal_those_of_a_full_scan():
    generator, scopes, contexts, retained_handles, results = random.Random(1), [], [], [], []

    class Owner:
        def compare_owners(self):
            loop = asyncio.get_running_loop()
            for _ in range(generator.randrange(4) if len(loop._ready) < 300 else 0):
                retained_handles.append(loop.call_soon(Owner().compare_owners, context=generator.choice(contexts)))
            scope = generator.choice(scopes)
            expected = [
                handle._callback.__self__
                for handle in loop._ready
                if handle._context.get(_pending_work._current_marker) is scope.get_marker()
            ]
            results.append(_pending_work._list_ready_owners(scope) == expected)

    async def run_callbacks(sockets):
        # The loop appends the same handle for a writable socket in every iteration.
        for connection in sockets:
            contexts.append(contextvars.Context())
            scopes.append(contexts[-1].run(_pending_work.WorkScope))
            contexts[-1].run(asyncio.get_running_loop().add_writer, connection, Owner().compare_owners)
        while len(results) < 5000:
            await asyncio.sleep(0)

    first_socket, second_socket = socket.socketpair()
    with first_socket, second_socket:
        asyncio.run(run_callbacks([first_socket, second_socket]))
    assert all(results)


def test_index_does_not_retain_a_finished_callback():
    async def check_handle():
        scope = _pending_work.WorkScope()
        reference = weakref.ref(asyncio.get_running_loop().call_soon(lambda: None))
        scope.close_scope()
        results = []
        asyncio.get_running_loop().call_soon(lambda: results.extend([reference(), scope.get_marker()]))
        assert len(_pending_work._list_ready_owners(scope)) == 1
        await asyncio.sleep(0)
        assert results == [None, None]

    asyncio.run(check_handle())
