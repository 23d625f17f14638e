"""The end of a block, a database or the process finishes accepted calls, and reports the failures that nobody saw."""

import asyncio
import sys
import threading
import time

import pytest
from test_blocking import increment, run_script

import tillerkv
import tillerkv.aio

SUBMIT_SCRIPT = """
import atexit
exit_handlers = []
atexit.register(lambda: [handler() for handler in exit_handlers])
import multiprocessing, sys, time, tillerkv

def increment(tx):
    time.sleep(0.005)
    tx.set(b"count", b"%d" % (int(tx.get(b"count") or 0) + 1))

def submit_calls():
    session = tillerkv.connect("{addresses}").open_session({client_id!r}, cache_ranges={cache_ranges!r})
    for _ in range(20):
        session.submit(increment, timeout=100)
    return session

{statement}
"""

parametrize_cache = pytest.mark.parametrize("cache_ranges", [[], [(b"a", b"z")]], ids=["uncached", "cached"])


def raise_error(tx):
    raise LookupError("no sword")


@parametrize_cache
@pytest.mark.parametrize(
    "statement, exit_code, has_report",
    [
        ("submit_calls()", 0, False),
        ("submit_calls(); sys.exit(3)", 3, False),
        ("multiprocessing.get_context('fork').Process(target=submit_calls).start()", 0, False),
        ("submit_calls().submit(lambda tx: 1 / 0).exception()", 0, False),
        ("submit_calls().submit(lambda tx: 1 / 0)", 1, True),
        ("exit_handlers.append(submit_calls)", 0, False),
        ("exit_handlers.append(lambda: submit_calls().submit(lambda tx: 1 / 0))", 1, True),
        ("future = submit_calls().submit(lambda tx: 1 / 0)", 1, True),
    ],
)
def test_exit_finishes_submitted_calls(db, shared_cluster, client_id, cache_ranges, statement, exit_code, has_report):
    addresses = shared_cluster.addresses
    result = run_script(
        SUBMIT_SCRIPT.format(addresses=addresses, client_id=client_id, cache_ranges=cache_ranges, statement=statement)
    )
    assert (result.returncode, result.stderr.count("ZeroDivisionError")) == (exit_code, has_report), result.stderr
    assert db.snapshot().get(b"count") == b"20"


@pytest.mark.parametrize("function, status, expected_status", [("1 / 0", 0, 1), ("1 / 0", 3, 3), ("None", 0, 0)])
def test_exit_status_of_a_worker_reports_its_unseen_failure(
    db, shared_cluster, client_id, function, status, expected_status
):
    statement = f"""
def run_worker():
    submit_calls().submit(lambda tx: {function})
    sys.exit({status})

worker = multiprocessing.get_context("fork").Process(target=run_worker)
worker.start()
worker.join()
print(worker.exitcode)
"""
    addresses = shared_cluster.addresses
    result = run_script(
        SUBMIT_SCRIPT.format(addresses=addresses, client_id=client_id, cache_ranges=[], statement=statement)
    )
    assert (result.returncode, int(result.stdout)) == (0, expected_status), result.stderr


def test_exit_renews_a_manual_lease_until_its_calls_have_finished(db, shared_cluster, client_id):
    statement = f"""
database = tillerkv.connect("{shared_cluster.addresses}")
lease = database.open_lease({client_id!r}, ttl=3, renew="manual")
session = database.open_session({client_id!r}, lease=lease)
session.submit(lambda tx: (time.sleep(7.5), increment(tx)))
"""
    result = run_script(SUBMIT_SCRIPT.format(addresses="", client_id=client_id, cache_ranges=[], statement=statement))
    assert result.returncode == 0, result.stderr
    assert db.snapshot().get(b"count") == b"1"


@parametrize_cache
@pytest.mark.parametrize("closes_session", [False, True])
def test_block_raises_only_the_failures_of_discarded_futures(
    shared_cluster, client_id, cache_ranges, closes_session, caplog
):
    database = tillerkv.connect(shared_cluster.addresses)
    session = database.open_session(client_id, cache_ranges=cache_ranges)
    with pytest.raises(Exception, match="futures were discarded") as raised, session if closes_session else database:
        session.submit(raise_error).exception()
        session.submit(raise_error)
        future = session.submit(raise_error)
    assert [type(error) for error in (*raised.value.exceptions, future.exception(0))] == [LookupError] * 2
    assert len(caplog.records) == 2
    database.close()


def test_close_waits_for_a_blocked_function_only_until_its_timeout(shared_cluster, client_id):
    start_time = time.monotonic()
    with tillerkv.connect(shared_cluster.addresses) as database:
        future = database.open_session(client_id).submit(lambda tx: time.sleep(20), timeout=0.2)
    assert isinstance(future.exception(0), tillerkv.RequestTimeoutError)
    assert time.monotonic() - start_time < 20


def test_close_in_a_done_callback_finishes_the_later_calls(db, client_id):
    session, is_released = db.open_session(client_id, cache_ranges=[(b"a", b"z")]), threading.Event()
    session.submit(lambda tx: is_released.wait(60)).add_done_callback(lambda _: session.close(3600))
    futures = [session.submit(increment, 20) for _ in range(100)]
    is_released.set()
    assert [future.result() for future in futures] == list(range(1, 101))


def test_close_inside_a_function_does_not_wait_for_its_run(db, shared_cluster):
    database = tillerkv.connect(shared_cluster.addresses)
    with pytest.raises(tillerkv.ClosedError):
        database.run(lambda tx: (increment(tx), database.close()), timeout=3600)
    assert db.snapshot().get(b"count") is None


@pytest.mark.parametrize("cache_ranges", [None, [], [(b"a", b"z")]], ids=["database", "uncached", "cached"])
def test_asyncio_block_finishes_the_calls_of_its_tasks(db, shared_cluster, client_id, cache_ranges):
    async def add_slowly(tx):
        await asyncio.sleep(0.005)
        tx.add(b"count", 1)

    async def create_tasks():
        source = tillerkv.aio.connect(shared_cluster.addresses)
        if cache_ranges is not None:
            source = await source.open_session(client_id, cache_ranges=cache_ranges)
        async with source:
            tasks = [asyncio.create_task(asyncio.wait_for(source.run(add_slowly), 100)) for _ in range(20)]
        assert db.snapshot().get(b"count") == len(tasks).to_bytes(8, "little")

    asyncio.run(create_tasks())


def test_lease_block_finishes_tasks_that_it_has_just_created(db, shared_cluster, client_id):
    async def create_tasks():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            async with await database.open_lease(client_id, ttl=60) as lease:
                session = await database.open_session(client_id, lease=lease)
                tasks = [asyncio.create_task(session.run(lambda tx: tx.add(b"count", 1))) for _ in range(20)]
            await asyncio.gather(*tasks)

    asyncio.run(create_tasks())
    assert int.from_bytes(db.snapshot().get(b"count"), "little") == 20


def test_exit_reports_runs_on_stopped_loop(shared_cluster):
    result = run_script(
        f"""
import asyncio, tillerkv.aio
loop, database = asyncio.new_event_loop(), tillerkv.aio.connect("{shared_cluster.addresses}")
tasks = [loop.create_task(database.run(lambda tx: asyncio.sleep(100))) for _ in range(3)]
loop.run_until_complete(asyncio.sleep(0))
"""
    )
    assert "the exit left 3 calls of run unfinished" in result.stderr


ASYNCIO_EXIT_SCRIPT = """
import asyncio, signal, sys, tillerkv.aio

async def increment(tx):
    await tx.get(b"~uncached")
    tx.add(b"count", 1)

async def fail_after_cancellation(tx):
    while not asyncio.current_task().cancelling():
        await tx.get(b"~uncached")
    raise LookupError("no sword")

async def run_and_sleep(session, function):
    await session.run(function, timeout=100)
    await asyncio.sleep(3600)

async def main():
    global tasks
    session = await tillerkv.aio.connect("{addresses}").open_session({client_id!r}, cache_ranges={cache_ranges!r})
    tasks = [asyncio.create_task(run_and_sleep(session, function)) for function in [increment] * 20 + [{last_function}]]
    await asyncio.sleep(0)
    if {has_signal}:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
        asyncio.get_running_loop().call_soon(signal.raise_signal, signal.SIGTERM)
        await asyncio.sleep(3600)

asyncio.run(main())
"""


@parametrize_cache
@pytest.mark.parametrize("has_signal", [False, True], ids=["return", "signal"])
@pytest.mark.parametrize("last_function", ["", "fail_after_cancellation"])
def test_end_of_asyncio_run_finishes_started_runs(
    db, shared_cluster, client_id, cache_ranges, has_signal, last_function
):
    result = run_script(
        ASYNCIO_EXIT_SCRIPT.format(
            addresses=shared_cluster.addresses,
            client_id=client_id,
            cache_ranges=cache_ranges,
            has_signal=has_signal,
            last_function=last_function,
        )
    )
    assert result.returncode == (3 if has_signal else 1 if last_function else 0), result.stderr
    assert result.stderr.count("LookupError: no sword") == 1 if last_function else result.stderr == ""
    assert db.snapshot().get(b"count") == (20).to_bytes(8, "little")


def test_end_of_asyncio_run_reports_a_function_that_it_cancels(db, shared_cluster, client_id):
    result = run_script(
        ASYNCIO_EXIT_SCRIPT.format(
            addresses=shared_cluster.addresses,
            client_id=client_id,
            cache_ranges=[],
            has_signal=True,
            last_function="lambda tx: asyncio.sleep(3600, tx.add(b'count', 1))",
        )
    )
    assert result.stderr.count("a call of run failed during the shutdown") == 1, result.stderr
    assert db.snapshot().get(b"count") == (20).to_bytes(8, "little")


DEFERRED_RUN_SCRIPT = """
import asyncio, tillerkv.aio

async def hold_transaction(tx):
    try:
        await asyncio.Event().wait()
    finally:
        for _ in range(40):
            await asyncio.sleep(0)

async def main():
    global tasks
    session = await tillerkv.aio.connect("{addresses}").open_session({client_id!r}, cache_ranges={cache_ranges!r})
    tx = session.begin()
    if {has_check}:
        holder = asyncio.create_task(hold_transaction(tx))
        await asyncio.sleep(0)
        holder.cancel()
    runs = [session.run(lambda tx, row=row: tx.append_row(b"log/", row), 100) for row in (b"1", b"2")]
    tasks = [asyncio.create_task(call) for call in (tx.commit(), *runs)]
    if {cancels_runs}:
        await asyncio.sleep(0)
        for task in tasks[1:]:
            task.cancel()

asyncio.run(main())
"""


@parametrize_cache
@pytest.mark.parametrize("has_check, cancels_runs", [(False, False), (True, False), (True, True)])
def test_end_of_asyncio_run_finishes_uncancelled_runs_behind_a_commit(
    db, shared_cluster, client_id, cache_ranges, has_check, cancels_runs
):
    result = run_script(
        DEFERRED_RUN_SCRIPT.format(
            addresses=shared_cluster.addresses,
            client_id=client_id,
            cache_ranges=cache_ranges,
            has_check=has_check,
            cancels_runs=cancels_runs,
        )
    )
    rows = [value for _, value in db.snapshot().get_range(b"log/", b"log0")]
    assert (result.returncode, rows) == ((1, []) if cancels_runs else (0, [b"1", b"2"])), result.stderr


COMMIT_EXIT_SCRIPT = """
import asyncio, tillerkv, tillerkv.aio

async def hold_transaction(tx):
    try:
        await asyncio.Event().wait()
    finally:
        for _ in range(40):
            await asyncio.sleep(0)

async def write_gold(tx):
    tx.set(b"gold", b"1")
    cycle = [tx]  # The check then takes several iterations.
    cycle.append(cycle)

async def write_in_block(db, has_mistake=False):
    async with db.begin() as tx:
        await write_gold(tx)
        if has_mistake:
            asyncio.create_task(asyncio.sleep(3600, tx))

async def write_during_shutdown(tx, holds_transaction):
    tx.set(b"gold", b"1")
    asyncio.create_task(asyncio.sleep(3600, tx if holds_transaction else None))
    while not asyncio.current_task().cancelling():
        await tx.get(b"other")

async def write_beside_task(db):
    async with db.begin() as tx:
        await write_gold(tx)
        asyncio.create_task(asyncio.sleep(3600))

async def suppress_cancellation(tx):
    try:
        await asyncio.sleep(3600)
    except asyncio.CancelledError:
        pass

async def read_until_shutdown(tx):
    while not asyncio.current_task().cancelling():
        await tx.get(b"other")

async def write_after_own_run(db, tx):
    await db.run(read_until_shutdown)
    tx.set(b"credit", b"1")

async def write_after_cleanup_block(db, tx):
    try:
        await asyncio.sleep(3600)
        tx.set(b"credit", b"1")
    finally:
        async with db.begin() as other:
            other.set(b"audit", b"1")

async def read_and_await(tx, task):
    await read_until_shutdown(tx)
    await task

async def write_after_child_task(db, tx):
    await db.run(lambda other: read_and_await(other, asyncio.create_task(asyncio.sleep(3600))))
    tx.set(b"credit", b"1")

async def exit_during_child_task(db, form, start_child):
    async def write(tx):
        async with asyncio.TaskGroup() as group:
            child = (group if form == "group" else asyncio).create_task(start_child(tx))
            for _ in range(3):
                await asyncio.sleep(0)
            has_started.set()
            await read_until_shutdown(tx)
        if form == "wait":
            await asyncio.wait([child])
        tx.set(b"gold", b"1")

    has_started = asyncio.Event()
    asyncio.create_task(db.run(write))
    await has_started.wait()

async def exit_during_wait(db, wait):
    async def write(tx):
        has_started.set()
        await read_until_shutdown(tx)
        await asyncio.sleep(0)
        await wait(tx, earlier_task)
        tx.set(b"gold", b"1")

    has_started, earlier_task = asyncio.Event(), asyncio.create_task(asyncio.sleep(3600))
    asyncio.create_task(db.run(write))
    await has_started.wait()

async def await_in_group(tx, task):
    async def await_task():
        await task

    async with asyncio.TaskGroup() as group:
        child = group.create_task(await_task())
        while not child.done():
            await tx.get(b"other")

async def sleep_after_cancellation():
    asyncio.current_task().cancel()
    await suppress_cancellation(None)
    await asyncio.sleep(3600)

async def exit_during_producer(db):
    async def produce_items(items):
        try:
            await asyncio.sleep(3600)
        finally:
            items.put_nowait(None)

    async def write(tx):
        asyncio.create_task(produce_items(items := asyncio.Queue()))
        await asyncio.sleep(0)
        has_started.set()
        await read_until_shutdown(tx)
        await items.get()
        tx.set(b"gold", b"1")

    has_started = asyncio.Event()
    asyncio.create_task(db.run(write))
    await has_started.wait()

async def exit_during_work(db, form, start_work):
    async def write(tx):
        tx.set(b"gold", b"1")
        work = start_work(tx)
        if form == "awaiting_run":
            await asyncio.sleep(0)
        has_started.set()
        if form in ("reading_run", "awaiting_run"):
            await read_until_shutdown(tx)
        if form == "awaiting_run":
            await work
        if form == "suppressing_run":
            await suppress_cancellation(None)

    async def write_block():
        async with db.begin() as tx:
            await write(tx)

    has_started = asyncio.Event()
    asyncio.create_task(write_block() if form == "block" else db.run(write))
    await has_started.wait()

async def exit_before_commit(db, form, start_work):
    async def write(tx):
        tx.set(b"gold", b"1")
        start_work(tx)
        await asyncio.sleep(0)
        has_started.set()
        await suppress_cancellation(None)
        await asyncio.gather(*asyncio.all_tasks() - {{asyncio.current_task()}}, return_exceptions=True)

    async def write_block():
        async with db.begin() as tx:
            await write(tx)

    async def write_and_commit():
        await write(tx := db.begin())
        await tx.commit()

    has_started = asyncio.Event()
    asyncio.create_task(db.run(write) if form == "run" else write_block() if form == "block" else write_and_commit())
    await has_started.wait()

async def cancel_run_and_exit(db):
    async def read_and_write(tx):
        has_started.set()
        while not asyncio.current_task().cancelling():
            await tx.get(b"other")
        tx.set(b"gold", b"1")

    has_started = asyncio.Event()
    task = asyncio.create_task(db.run(read_and_write))
    await has_started.wait()
    task.cancel()
    raise SystemExit(3)

async def commit_conflict(db):
    await (tx := db.begin()).get(b"other")
    tx.set(b"gold", b"1")
    await db.run(lambda other: other.set(b"other", b""))
    asyncio.create_task(tx.commit())

async def commit_beside_task(db):
    (tx := db.begin()).set(b"gold", b"1")
    asyncio.create_task(asyncio.sleep(3600, tx))
    asyncio.create_task(tx.commit())

async def cancel_other_run_behind_check(db):
    holder = asyncio.create_task(hold_transaction(tx := db.begin()))
    await asyncio.sleep(0)
    holder.cancel()
    calls = tx.commit(), db.run(write_gold, record=tillerkv.RunRecord()), db.run(write_gold)
    tasks = list(map(asyncio.create_task, calls))
    await asyncio.sleep(0)
    tasks[1].cancel()

async def main():
    db = tillerkv.aio.connect("{addresses}")
    {statement}

asyncio.run(main())
"""


@pytest.mark.parametrize(
    "statement, exit_code, expected",
    [
        ("asyncio.create_task(write_in_block(db))", 0, b"1"),
        ("asyncio.create_task(db.run(write_gold))", 0, b"1"),
        ("asyncio.create_task(write_in_block(db, has_mistake=True))", 1, None),
        ("await commit_conflict(db)", 1, None),
        ("await cancel_run_and_exit(db)", 3, None),
        ("await commit_beside_task(db)", 1, None),
        ("await cancel_other_run_behind_check(db)", 0, b"1"),
    ],
)
def test_end_of_asyncio_run_finishes_or_reports_each_commit(db, shared_cluster, statement, exit_code, expected):
    result = run_script(COMMIT_EXIT_SCRIPT.format(addresses=shared_cluster.addresses, statement=statement))
    has_report = "a commit failed during the shutdown" in result.stderr
    assert (result.returncode, has_report, db.snapshot().get(b"gold")) == (exit_code, exit_code == 1, expected)


@pytest.mark.parametrize("has_mistake", [False, True])
def test_end_of_asyncio_run_hides_no_unawaited_task(db, shared_cluster, has_mistake):
    statement = f"asyncio.create_task(db.run(lambda tx: write_during_shutdown(tx, {has_mistake})))"
    result = run_script(COMMIT_EXIT_SCRIPT.format(addresses=shared_cluster.addresses, statement=statement))
    assert (result.returncode, db.snapshot().get(b"gold")) == ((1, None) if has_mistake else (0, b"1")), result.stderr


@pytest.mark.parametrize("form", ["block", "run", "reading_run"])
@pytest.mark.parametrize(
    "work",
    [
        "asyncio.get_running_loop().call_soon(lambda: asyncio.create_task(asyncio.sleep(3600, tx)))",
        "asyncio.gather(asyncio.sleep(3600, tx))",
        "asyncio.create_task(suppress_cancellation(tx))",
        "asyncio.create_task(write_after_own_run(db, tx))",
        "asyncio.create_task(write_after_cleanup_block(db, tx))",
        "asyncio.create_task(write_after_child_task(db, tx))",
        "asyncio.create_task(db.run(read_until_shutdown)).add_done_callback(lambda task: (task.result(), tx))",
    ],
    ids=["callback", "gather", "suppression", "own_run", "cleanup_block", "child_task", "done_callback"],
)
def test_end_of_asyncio_run_releases_no_transaction(db, shared_cluster, form, work):
    statement = f"await exit_during_work(db, {form!r}, lambda tx: {work})"
    result = run_script(COMMIT_EXIT_SCRIPT.format(addresses=shared_cluster.addresses, statement=statement))
    assert (result.returncode, db.snapshot().get(b"gold")) == (1, None), result.stderr
    assert "failed during the shutdown" in result.stderr


@pytest.mark.parametrize(
    "statement",
    [
        "asyncio.create_task(write_beside_task(db))",
        "await exit_during_work(db, 'block', lambda tx: asyncio.create_task(hold_transaction(tx)).cancel())",
        "await exit_during_work(db, 'awaiting_run', lambda tx: asyncio.create_task(read_until_shutdown(tx)))",
    ],
    ids=["unrelated", "cancelled", "awaited"],
)
def test_end_of_asyncio_run_commits_beside_harmless_task(db, shared_cluster, statement):
    result = run_script(COMMIT_EXIT_SCRIPT.format(addresses=shared_cluster.addresses, statement=statement))
    assert (result.returncode, db.snapshot().get(b"gold")) == (0, b"1"), result.stderr


@pytest.mark.parametrize("form", ["group", "wait"])
@pytest.mark.parametrize(
    "child, expected",
    [
        ("asyncio.sleep(3600)", None),
        ("suppress_cancellation(None)", None),
        ("sleep_after_cancellation()", None),
        ("read_and_await(tx, asyncio.create_task(asyncio.sleep(3600)))", None),
        ("read_until_shutdown(tx)", b"1"),
    ],
    ids=["sleeping", "suppressing", "cancelled_earlier", "reading_and_awaiting", "reading"],
)
def test_end_of_asyncio_run_commits_only_if_child_tasks_complete(db, shared_cluster, form, child, expected):
    statement = f"await exit_during_child_task(db, {form!r}, lambda tx: {child})"
    result = run_script(COMMIT_EXIT_SCRIPT.format(addresses=shared_cluster.addresses, statement=statement))
    assert (result.returncode, db.snapshot().get(b"gold")) == (0 if expected else 1, expected), result.stderr


@pytest.mark.parametrize(
    "statement, expected",
    [
        ("await exit_during_wait(db, lambda tx, task: asyncio.wait([task]))", None),
        ("await exit_during_wait(db, lambda tx, task: asyncio.gather(tx.get(b'a'), tx.get(b'b')))", b"1"),
        ("await exit_during_producer(db)", None),
        ("await exit_during_wait(db, await_in_group)", None),
    ],
    ids=["wait", "reads", "producer", "late_child"],
)
def test_end_of_asyncio_run_commits_no_function_that_depends_on_a_task(db, shared_cluster, statement, expected):
    result = run_script(COMMIT_EXIT_SCRIPT.format(addresses=shared_cluster.addresses, statement=statement))
    assert (result.returncode, db.snapshot().get(b"gold")) == (0 if expected else 1, expected), result.stderr


@pytest.mark.xfail(sys.version_info >= (3, 12), strict=True, raises=AssertionError, reason="gather does not suspend")
def test_end_of_asyncio_run_commits_no_function_that_gathers_an_ended_task(db, shared_cluster):
    statement = "await exit_during_wait(db, lambda tx, task: asyncio.gather(task, return_exceptions=True))"
    result = run_script(COMMIT_EXIT_SCRIPT.format(addresses=shared_cluster.addresses, statement=statement))
    assert (result.returncode, db.snapshot().get(b"gold")) == (1, None), result.stderr


def test_function_that_suppresses_the_shutdown_hides_no_cancelled_task(db, shared_cluster):
    statement = "await exit_during_work(db, 'suppressing_run', lambda tx: asyncio.create_task(asyncio.sleep(3600, tx)))"
    result = run_script(COMMIT_EXIT_SCRIPT.format(addresses=shared_cluster.addresses, statement=statement))
    if db.snapshot().get(b"gold") is not None:
        pytest.fail(f"the run committed without its cancelled task: {result.stderr}")


@pytest.mark.parametrize("form", ["run", "block", "commit"])
@pytest.mark.parametrize(
    "work, expected",
    [
        ("asyncio.gather(asyncio.sleep(3600, [tx]))", None),
        ("asyncio.create_task(suppress_cancellation(tx))", None),
        ("asyncio.create_task(write_after_own_run(db, tx))", None),
        ("asyncio.create_task(asyncio.sleep(3600))", b"1"),
    ],
    ids=["gather", "suppression", "own_run", "unrelated"],
)
def test_commit_after_a_suppressed_shutdown_fails_if_it_cancelled_a_holder(db, shared_cluster, form, work, expected):
    statement = f"await exit_before_commit(db, {form!r}, lambda tx: {work})"
    result = run_script(COMMIT_EXIT_SCRIPT.format(addresses=shared_cluster.addresses, statement=statement))
    assert (db.snapshot().get(b"gold"), "InvalidArgumentError" in result.stderr) == (expected, not expected)
