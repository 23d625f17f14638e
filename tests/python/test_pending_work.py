"""Work that holds a transaction fails its commit, also an explicit one, and also if that work ends during the check."""

import asyncio
import contextlib
import contextvars
import functools
import gc
import threading
import unittest.mock

import pytest
from test_reachability import (  # noqa: F401
    CALLS,
    MISTAKES,
    Account,
    add_credit,
    add_done_callback,
    assert_is_refused,
    cancel_nested_task,
    catch_error_of_wait_for,
    clear_stored_objects,
    credit_later,
    current_transaction,
    gather_accounts,
    load_missing_item,
    run_with_database,
    start_timer,
    start_unrelated_task,
    stored_objects,
)

import tillerkv
import tillerkv.aio
from tillerkv import _native

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


async def commit_directly(database, function):
    tx = database.begin()
    await function(tx)
    await tx.commit()


async def commit_in_task(database, function):
    tx = database.begin()
    await function(tx)
    await asyncio.wait_for(asyncio.wait_for(tx.commit(), 3600), 3600)


async def commit_beside_newer_transaction(database, function):
    tx, newer_tx = database.begin(), database.begin()
    await function(tx)
    await asyncio.gather(tx.commit(), newer_tx.commit())


async def commit_inside_block(database, function):
    async with database.begin() as tx:
        await function(tx)
        await tx.commit()


async def commit_in_helper_task(database, function):
    async def write_and_commit(tx):
        await function(tx)
        await tx.commit()

    await asyncio.create_task(write_and_commit(database.begin()))


async def commit_in_older_worker(database, function):
    async def serve_request():
        await function(tx := await requests.get())
        await tx.commit()

    requests = asyncio.Queue()
    worker = asyncio.create_task(serve_request())
    requests.put_nowait(database.begin())
    await worker


FOREIGN_COMMITS = [commit_in_helper_task, commit_in_older_worker]
EXPLICIT_COMMITS = [commit_directly, commit_in_task, commit_beside_newer_transaction, commit_inside_block]
STARTED_WORK_NAMES = ["task", "wait_for", "closures", "methods", "large_container", "deep_container", "timer"]


@pytest.mark.parametrize("iteration_count, collected_generation", [(0, None), (0, 2), (1, 1), (3, None), (3, 2)])
@pytest.mark.parametrize("mistake_name", [*STARTED_WORK_NAMES, "future_callback"])
@pytest.mark.parametrize("start_call", EXPLICIT_COMMITS)
def test_started_work_fails_an_explicit_commit(
    db, shared_cluster, start_call, mistake_name, iteration_count, collected_generation
):
    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        stored_objects.append(MISTAKES[mistake_name](tx))
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        if collected_generation is not None:
            gc.collect(collected_generation)

    assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


@pytest.mark.parametrize("mistake_name", ["task", "timer", "future_callback"])
def test_work_that_is_promoted_during_its_construction_fails_an_explicit_commit(db, shared_cluster, mistake_name):
    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        thresholds = gc.get_threshold()
        gc.collect(0)  # The next automatic collection then promotes to the oldest generation.
        gc.set_threshold(allocation_count, 0, 1_000_000)
        try:
            stored_objects.append(MISTAKES[mistake_name](tx))
        finally:
            gc.set_threshold(*thresholds)

    for allocation_count in range(1, 12):
        assert_is_refused(db, shared_cluster, lambda database: commit_directly(database, transfer_gold))


def test_task_that_shares_the_variable_fails_an_explicit_commit(db, shared_cluster):
    async def transfer_gold(database):
        async def wait_and_credit():
            await asyncio.sleep(3600)
            add_credit(tx)

        tx = database.begin()
        tx.add(b"debit", -1)
        asyncio.create_task(wait_and_credit())
        await tx.commit()

    assert_is_refused(db, shared_cluster, transfer_gold)


async def keep_in_actor_with_background_work(tx):
    account = Account(tx)
    current_transaction.set(tx)
    stored_objects.extend([account, asyncio.create_task(asyncio.sleep(3600, account))])
    start_timer(lambda: account)


async def keep_finished_callback(tx):
    stored_objects.append(asyncio.get_running_loop().call_soon(add_credit, tx))
    await asyncio.sleep(0)


async def keep_expired_timer(tx):
    has_expired = asyncio.Event()
    stored_objects.append(asyncio.get_running_loop().call_later(0, lambda: (add_credit(tx), has_expired.set())))
    await has_expired.wait()


@pytest.mark.parametrize(
    "use_transaction",
    [
        keep_in_actor_with_background_work,
        keep_expired_timer,
        keep_finished_callback,
        start_unrelated_task,
        gather_accounts,
        catch_error_of_wait_for,
        cancel_nested_task,
    ],
)
@pytest.mark.parametrize("start_call", [*EXPLICIT_COMMITS, *FOREIGN_COMMITS])
def test_correct_explicit_commit_succeeds(db, shared_cluster, start_call, use_transaction):
    async def debit_account(tx):
        tx.add(b"debit", -1)
        await use_transaction(tx)

    run_with_database(shared_cluster, lambda database: start_call(database, debit_account))
    assert db.snapshot().get(b"debit") is not None


def test_task_may_commit_for_the_tasks_that_wait_for_it(db, shared_cluster):
    async def commit_at_depth(tx, depth):
        await (asyncio.wait_for(commit_at_depth(tx, depth - 1), 3600) if depth else tx.commit())

    async def debit_account(database):
        tx = database.begin()
        tx.add(b"debit", -1)
        await commit_at_depth(tx, 3)

    run_with_database(shared_cluster, debit_account)
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("mistake_name", [*STARTED_WORK_NAMES, "future_callback"])
@pytest.mark.parametrize("start_call", FOREIGN_COMMITS)
def test_work_of_the_committing_task_fails_a_transaction_of_another(db, shared_cluster, start_call, mistake_name):
    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        stored_objects.append(MISTAKES[mistake_name](tx))

    assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


def test_task_may_commit_for_one_that_waits_for_an_event(db, shared_cluster):
    async def commit_and_signal(tx):
        tx.add(b"credit", 1)
        await tx.commit()
        has_committed.set()

    async def debit_account(tx):
        tx.add(b"debit", -1)
        stored_objects.append(asyncio.create_task(commit_and_signal(tx)))
        await asyncio.wait_for(has_committed.wait(), 120)

    has_committed = asyncio.Event()
    run_with_database(shared_cluster, lambda database: asyncio.create_task(debit_account(database.begin())))
    assert len(db.snapshot().get_range(b"a", b"z")) == 2


@pytest.mark.parametrize("callback_count", [1, 2, 3, 4, 9, 200])
@pytest.mark.parametrize("scheduler_name", ["call_soon", "call_later", "future"])
@pytest.mark.parametrize("start_call", [commit_directly, commit_in_task])
def test_ready_callback_fails_an_explicit_commit(db, shared_cluster, start_call, scheduler_name, callback_count):
    def credit_after(remaining_count, tx):
        loop = asyncio.get_running_loop()
        if remaining_count == 0:
            stored_objects.append(asyncio.create_task(credit_later(tx)))
        elif scheduler_name == "call_soon":
            loop.call_soon(credit_after, remaining_count - 1, tx)
        elif scheduler_name == "call_later":
            loop.call_later(0, credit_after, remaining_count - 1, tx)
        else:
            add_done_callback(loop.create_future(), lambda _: credit_after(remaining_count - 1, tx)).set_result(None)

    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        credit_after(callback_count, tx)

    assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


def test_task_that_shares_an_actor_may_write_to_its_next_transaction(db, shared_cluster):
    """Until the first commit has returned, this program equals the mistake of the next test."""

    async def write_batches(database):
        account = Account(database.begin())
        account.tx.add(b"debit", -1)
        task = asyncio.create_task(account.credit_later())
        await account.tx.commit()
        account.tx, loop = database.begin(), asyncio.get_running_loop()
        loop.time = lambda get_time=loop.time: get_time() + 3600
        await task
        await account.tx.commit()

    run_with_database(shared_cluster, write_batches)
    assert len(db.snapshot().get_range(b"a", b"z")) == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a correct actor has the same references")
def test_task_that_shares_an_actor_fails_an_explicit_commit(db, shared_cluster):
    async def transfer_gold(database):
        account = Account(database.begin())
        account.tx.add(b"debit", -1)
        asyncio.create_task(account.credit_later())
        await account.tx.commit()

    assert_is_refused(db, shared_cluster, transfer_gold)


@pytest.mark.parametrize("iteration_count", [0, 1, 3, 20])
@pytest.mark.parametrize("start_call", [*CALLS, *EXPLICIT_COMMITS])
def test_task_that_fails_during_the_check_fails_the_commit(db, shared_cluster, start_call, iteration_count):
    async def refuse_credit(tx):
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        raise LookupError

    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        asyncio.create_task(refuse_credit(tx)).add_done_callback(lambda task: task.cancelled() or task.exception())

    assert_is_refused(db, shared_cluster, lambda database: start_call(database, transfer_gold))


@pytest.mark.parametrize("start_call", [*CALLS, *EXPLICIT_COMMITS])
def test_unrelated_task_may_fail_during_the_check(db, shared_cluster, start_call):
    async def raise_error():
        raise LookupError

    async def debit_account(tx):
        tx.add(b"debit", -1)
        cycle = [tx]
        cycle.append(cycle)
        asyncio.create_task(raise_error()).add_done_callback(asyncio.Task.exception)

    run_with_database(shared_cluster, lambda database: start_call(database, debit_account))
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize("options", [{}, {"context": contextvars.Context()}])
def test_callback_of_a_future_in_a_variable_fails_the_block(db, shared_cluster, options):
    async def transfer_gold(database):
        async with database.begin() as tx:
            tx.add(b"debit", -1)
            future = add_done_callback(asyncio.Future(), lambda _: add_credit(tx), **options)
        return future

    assert_is_refused(db, shared_cluster, transfer_gold)


@pytest.mark.parametrize("iteration_count", range(8))
@pytest.mark.parametrize("start_call", [CALLS[0], CALLS[2], commit_directly])
def test_timer_that_is_due_in_any_iteration_causes_no_partial_commit(db, shared_cluster, start_call, iteration_count):
    async def check_timer(database):
        def advance_clock(remaining_count):
            if remaining_count:
                loop.call_soon(advance_clock, remaining_count - 1, context=contextvars.Context())
            else:
                loop.time = lambda: 2

        async def transfer_gold(tx):
            tx.add(b"debit", -1)
            loop.call_later(1, add_credit, tx)
            advance_clock(iteration_count)

        loop = asyncio.get_running_loop()
        loop.time = lambda: 0
        await start_call(database, transfer_gold)

    assert_is_refused(db, shared_cluster, check_timer)


@pytest.mark.parametrize("has_mistake", [False, True])
@pytest.mark.parametrize("start_call", [CALLS[0], CALLS[2], commit_directly])
def test_cancellation_exempts_only_the_tasks_that_it_reaches(db, shared_cluster, start_call, has_mistake):
    async def transfer_gold(tx):
        tx.add(b"debit", -1)
        if has_mistake:
            asyncio.create_task(credit_later(tx))
        await cancel_nested_task(tx)

    with pytest.raises(tillerkv.InvalidArgumentError) if has_mistake else contextlib.nullcontext():
        run_with_database(shared_cluster, lambda database: start_call(database, transfer_gold))
    assert (db.snapshot().get(b"debit") is None) == has_mistake


def run_in_blocking_block(db, function):
    with db.begin() as tx:
        function(tx)


def commit_blocking_transaction(db, function):
    function(tx := db.begin())
    tx.commit()


BLOCKING_CALLS = [tillerkv.Database.run, run_in_blocking_block, commit_blocking_transaction]


@pytest.mark.parametrize(
    "create_arguments",
    [
        lambda tx: [lambda: add_credit(tx)],
        lambda tx: [add_credit, [tx]],
        lambda tx: [tx.add, [b"credit", 1]],
        lambda tx: [functools.partial(add_credit, Account(tx))],
        lambda tx: [eval("lambda: tx.add(b'credit', 1)", {"tx": tx})],
    ],
    ids=["closure", "argument", "method", "partial", "global"],
)
@pytest.mark.parametrize("start_call", BLOCKING_CALLS)
def test_waiting_thread_timer_fails_the_transaction(db, request, start_call, create_arguments):
    def transfer_gold(tx):
        tx.add(b"debit", -1)
        stored_objects.extend(arguments := create_arguments(tx))
        del stored_objects[1:]  # Only the function is shared.
        timer = threading.Timer(3600, *arguments)
        request.addfinalizer(timer.cancel)
        timer.start()

    with pytest.raises(tillerkv.InvalidArgumentError, match="held the transaction"):
        start_call(db, transfer_gold)
    assert db.snapshot().get(b"debit") is None


@pytest.mark.parametrize("start_call", BLOCKING_CALLS[1:])
def test_cancelled_started_and_unrelated_thread_timers_allow_the_commit(db, start_call):
    def transfer_gold(tx):
        account = Account(tx)
        timers.append(threading.Timer(3600, add_credit, [tx]))
        timers.append(threading.Timer(0, lambda: (add_credit(tx), has_credited.set(), has_committed.wait(120))))
        timers.append(threading.Timer(3600, print, [account]))
        stored_objects.append(account)
        for timer in timers:
            timer.start()
        timers[0].cancel()
        assert has_credited.wait(120)

    timers, has_credited, has_committed = [], threading.Event(), threading.Event()
    try:
        start_call(db, transfer_gold)
    finally:
        has_committed.set()
        for timer in timers:
            timer.cancel()
    assert db.snapshot().get(b"credit") is not None


async def keep_caught_error(tx):
    try:
        await load_missing_item(tx)
    except LookupError as error:
        caught_error = error
    return bool(caught_error)


async def catch_promoted_error_of_wait_for(tx):
    async def raise_error(tx):
        raise LookupError

    with contextlib.suppress(LookupError):
        task = asyncio.create_task(raise_error(tx))
        await asyncio.wait([task])
        gc.collect(1)
        await asyncio.wait_for(task, 3600)


async def leave_young_cycle(tx):
    cycle = [tx]
    cycle.append(cycle)


@pytest.mark.parametrize("use_transaction", [keep_caught_error, catch_promoted_error_of_wait_for, leave_young_cycle])
@pytest.mark.parametrize("start_call", [CALLS[0], CALLS[2], commit_directly])
def test_check_of_a_correct_function_visits_no_older_task(shared_cluster, start_call, use_transaction, request):
    async def count_visits(database):
        with unittest.mock.patch.object(asyncio, "all_tasks", wraps=asyncio.all_tasks) as all_tasks:
            with unittest.mock.patch.object(_native, "list_instances", wraps=_native.list_instances) as list_instances:
                await start_call(database, use_transaction)
        return all_tasks.call_count + [call.args[1] for call in list_instances.call_args_list].count(2)

    gc.disable()
    request.addfinalizer(gc.enable)
    assert run_with_database(shared_cluster, count_visits) == 0


async def start_holder(tx, cleanup_iteration_count):
    async def hold_transaction(tx):
        try:
            await asyncio.Event().wait()
        finally:
            for _ in range(cleanup_iteration_count):
                await asyncio.sleep(0)

    holder = asyncio.create_task(hold_transaction(tx))
    await asyncio.sleep(0)
    return holder


@pytest.mark.parametrize("cache_ranges", [[], [(b"a", b"z")]])
def test_later_calls_and_close_wait_for_the_check_of_a_commit(db, shared_cluster, client_id, cache_ranges):
    async def commit_transactions(database):
        session = await database.open_session(client_id, cache_ranges=cache_ranges)
        transactions, holders = [], []
        for index, cleanup_iteration_count in enumerate([40, None, 20, None]):
            transactions.append(tx := session.begin())
            tx.append_row(b"log/", b"%d" % index)
            if cleanup_iteration_count:
                holders.append(await start_holder(tx, cleanup_iteration_count))
        for holder in holders:
            holder.cancel()
        await asyncio.gather(*(tx.commit() for tx in transactions), session.close())

    run_with_database(shared_cluster, commit_transactions)
    assert [value for _, value in db.snapshot().get_range(b"log/", b"log0")] == [b"0", b"1", b"2", b"3"]


def test_garbage_collection_visits_no_idle_transaction(shared_cluster):
    async def list_visits(database):
        def record_attribute(marker, name):
            marker_ids.append(id(marker))
            return object.__getattribute__(marker, name)

        marker_ids, contexts = [], [contextvars.Context() for _ in range(2000)]
        transactions = [context.run(database.begin) for context in contexts]
        gc.collect()
        timer = asyncio.get_running_loop().call_later(3600, print, context=contexts[0])
        with unittest.mock.patch.object(tillerkv._pending_work._Marker, "__getattribute__", record_attribute):
            gc.collect(1)
        timer.cancel()
        return marker_ids, id(transactions[0]._scope._marker())

    gc.disable()
    try:
        marker_ids, timer_marker_id = run_with_database(shared_cluster, list_visits)
    finally:
        gc.enable()
    assert marker_ids == [timer_marker_id]


async def start_commits(session, cleanup_iteration_counts):
    """Returns the tasks of commits that append their indexes. A cancelled task holds each one that has a count."""
    transactions, holders = [], []
    for index, count in enumerate(cleanup_iteration_counts):
        transactions.append(tx := session.begin())
        tx.append_row(b"log/", b"%d" % index)
        if count is not None:
            holders.append(await start_holder(tx, count))
    for holder in holders:
        holder.cancel()
    return [asyncio.create_task(tx.commit()) for tx in transactions]


@pytest.mark.parametrize("cache_ranges", [[], [(b"a", b"z")]])
@pytest.mark.parametrize(
    "counts, cancelled_indexes, expected_indexes",
    [
        ([40, None, None], [1], [0, 1, 2]),
        ([40, None, None, None], [3, 2, 1], [0, 1, 2, 3]),
        ([40, 0, None], [1], [0, 1, 2]),
        ([40, 30, None], [1], [0, 2]),
    ],
)
def test_cancelled_commits_keep_their_order_behind_a_check(
    db, shared_cluster, client_id, cache_ranges, counts, cancelled_indexes, expected_indexes
):
    async def cancel_commits(database):
        async with await database.open_session(client_id, cache_ranges=cache_ranges) as session:
            tasks = await start_commits(session, counts)
            for _ in range(3):
                await asyncio.sleep(0)
            for index in cancelled_indexes * 2:
                tasks[index].cancel()
                await asyncio.sleep(0)
            await asyncio.wait(tasks)
            assert [index for index, task in enumerate(tasks) if task.cancelled()] == sorted(cancelled_indexes)

    run_with_database(shared_cluster, cancel_commits)
    assert [int(value) for _, value in db.snapshot().get_range(b"log/", b"log0")] == expected_indexes


@pytest.mark.parametrize("cancels_close", [False, True])
def test_close_follows_earlier_commits_whenever_their_check_ends(shared_cluster, client_id, cancels_close):
    async def close_sessions(database):
        for count in range(16):
            tasks = await start_commits(session := await database.open_session(client_id), [count, None])
            closing = asyncio.create_task(session.close())
            await asyncio.sleep(0)
            if cancels_close:
                closing.cancel()
            await asyncio.wait([closing])
            assert closing.cancelled() == cancels_close
            first_version, second_version = await asyncio.gather(*tasks)
            assert first_version < second_version

    run_with_database(shared_cluster, close_sessions)


async def append_in_block(session, value):
    async with session.begin() as tx:
        tx.append_row(b"log/", value)
        await leave_young_cycle(tx)  # The check then takes several iterations.


@pytest.mark.parametrize("cache_ranges", [[], [(b"a", b"z")]])
def test_later_calls_and_close_follow_a_block_that_has_ended(db, shared_cluster, client_id, cache_ranges):
    async def append_rows(database):
        session = await database.open_session(client_id, cache_ranges=cache_ranges)
        (tx := session.begin()).append_row(b"log/", b"1")
        await asyncio.gather(
            append_in_block(session, b"0"),
            tx.commit(),
            append_in_block(session, b"2"),
            session.run(lambda tx: tx.append_row(b"log/", b"3")),
            session.close(),
        )

    run_with_database(shared_cluster, append_rows)
    assert [value for _, value in db.snapshot().get_range(b"log/", b"log0")] == [b"0", b"1", b"2", b"3"]


def test_concurrent_blocks_start_their_commits_together(shared_cluster, client_id):
    async def write_in_block(session):
        async with session.begin() as tx:
            tx.add(b"count", 1)

    async def count_iterations(database):
        session = await database.open_session(client_id)
        calls = asyncio.gather(*(write_in_block(session) for _ in range(200)))
        await asyncio.sleep(0)
        iteration_count = 0
        while session._call_order.deferred_call_count > 0:
            await asyncio.sleep(0)
            iteration_count += 1
        await calls
        return iteration_count

    assert 0 < run_with_database(shared_cluster, count_iterations) < 10


@pytest.mark.parametrize("has_session", [False, True])
def test_check_of_a_block_delays_no_commit_outside_its_session(db, shared_cluster, client_id, has_session):
    async def wait_for_signal(*_):
        return await can_finish.wait()

    async def write_in_block(source):
        async with source.begin() as tx:
            tx.set(b"debit", b"")

    async def commit_beside_check(database):
        source = await database.open_session(client_id) if has_session else database
        with unittest.mock.patch("tillerkv._pending_work.await_release", wait_for_signal):
            block = asyncio.create_task(write_in_block(source))
            await asyncio.sleep(0)
        commit = asyncio.create_task(database.begin().commit())
        await asyncio.wait([commit], timeout=60)
        closing, was_finished = asyncio.create_task(database.close()), commit.done()
        for _ in range(20):
            await asyncio.sleep(0)
        can_finish.set()
        await asyncio.gather(block, commit, closing)
        return was_finished

    can_finish = asyncio.Event()
    assert run_with_database(shared_cluster, commit_beside_check)
    assert db.snapshot().get(b"debit") is not None


def test_task_at_the_address_of_an_ended_task_has_its_own_scope(db, shared_cluster):
    async def begin_transaction(database):
        return database.begin()

    async def commit_beside_task(tx):
        tx.set(b"gold", b"1")
        holder = asyncio.create_task(asyncio.sleep(3600, tx))
        with pytest.raises(tillerkv.InvalidArgumentError):
            await tx.commit()
        holder.cancel()

    async def main():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            for _ in range(10):
                tx = await asyncio.create_task(begin_transaction(database))
                await asyncio.sleep(0)  # The event loop releases the first task.
                await asyncio.create_task(commit_beside_task(tx))

    asyncio.run(main())
    assert db.snapshot().get(b"gold") is None


def test_commit_after_gather_visits_no_work_of_other_tasks(db, shared_cluster):
    async def count_visits():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            other_futures = [asyncio.Future() for _ in range(1000)]
            tx = database.begin()
            reads = asyncio.gather(tx.get(b"gold"), tx.get(b"price"))
            await reads
            with unittest.mock.patch.object(gc, "get_referents", wraps=gc.get_referents) as get_referents:
                await tx.commit()
            return get_referents.call_count, len(other_futures)

    gc.disable()
    try:
        visit_count, future_count = asyncio.run(count_visits())
    finally:
        gc.enable()
    if visit_count >= future_count:
        pytest.fail(f"the commit made {visit_count} visits beside {future_count} unrelated futures")


def test_commits_beside_cancelled_timers_visit_other_work_only_once(db, shared_cluster):
    async def count_visits():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            transactions = [database.begin() for _ in range(20)]
            timers = [asyncio.get_running_loop().call_later(3600, print)]
            timers[0].cancel()
            gc.collect()
            other_futures = [asyncio.Future() for _ in range(1000)]
            with unittest.mock.patch.object(_native, "list_instances", record_instances):
                for tx in transactions:
                    await tx.commit()
            return len(other_futures)

    def record_instances(*arguments, list_instances=_native.list_instances):
        instance_counts.append(len(instances := list_instances(*arguments)))
        return instances

    instance_counts, thresholds = [], gc.get_threshold()
    gc.set_threshold(1_000_000)
    try:
        future_count = asyncio.run(count_visits())
    finally:
        gc.set_threshold(*thresholds)
    assert sum(instance_count >= future_count for instance_count in instance_counts) <= 1


@pytest.mark.parametrize("holder", ["task", "timer", "closure", "block"])
def test_refusal_for_a_live_holder_causes_no_visit_of_the_heap(db, shared_cluster, holder):
    async def write_key(tx):
        tx.add(b"debit", -1)
        if holder == "closure":
            transactions.append(tx)
        elif holder == "timer":
            asyncio.get_running_loop().call_later(3600, print, tx)
        else:
            asyncio.create_task(asyncio.sleep(3600, tx))

    async def write_in_block(database):
        async with database.begin() as tx:
            await write_key(tx)

    transactions = []
    start_call = write_in_block if holder == "block" else lambda database: database.run(write_key)
    with unittest.mock.patch.object(gc, "get_referrers", wraps=gc.get_referrers) as get_referrers:
        with unittest.mock.patch.object(gc, "collect", wraps=gc.collect) as collect:
            assert_is_refused(db, shared_cluster, start_call)
    assert get_referrers.call_count == 0 and unittest.mock.call(2) not in collect.call_args_list


@pytest.mark.parametrize("start_call", CALLS)
def test_unreachable_old_future_with_a_callback_holds_no_transaction(db, shared_cluster, start_call):
    async def write_key(tx):
        tx.set(b"debit", b"")
        future = asyncio.get_running_loop().create_future()
        future.add_done_callback(functools.partial(print, tx, future))
        gc.collect()

    run_with_database(shared_cluster, lambda database: start_call(database, write_key))
    assert db.snapshot().get(b"debit") is not None
