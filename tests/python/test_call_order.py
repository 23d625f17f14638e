"""An asyncio call takes its identity when it is made, and its position in its session when its coroutine starts."""

import asyncio
import inspect
import itertools
import unittest.mock

import pytest

import tillerkv.aio

CACHE_RANGES = [(b"a", b"z")]


def create_append(session, call_kind, value):
    if call_kind == "run":
        return session.run(lambda tx: tx.append_row(b"log/", value))
    tx = session.begin()
    tx.append_row(b"log/", value)
    return tx.commit()


@pytest.mark.parametrize("yield_count", [0, 1, 2])
def test_commits_and_runs_take_effect_in_call_order(db, shared_cluster, client_id, yield_count):
    expected_values = []

    async def append_rows():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            session = await database.open_session(client_id, cache_ranges=CACHE_RANGES)
            for call_kinds in itertools.product(["commit", "run"], repeat=4):
                tasks = {}
                for index, call_kind in enumerate(call_kinds):
                    value = f"{call_kinds} {index}".encode()
                    tasks[value] = asyncio.create_task(create_append(session, call_kind, value))
                    for _ in range(yield_count):
                        await asyncio.sleep(0)
                for value, task in tasks.items():
                    if await is_committed(task):
                        expected_values.append(value)

    asyncio.run(append_rows())
    assert [value for _, value in db.snapshot().get_range(b"log/", b"log0")] == expected_values


async def is_committed(call):
    """A `commit` has one attempt, which a change of node or leader can abort."""
    try:
        await call
    except tillerkv.AbortedError:
        return False
    return True


@pytest.mark.parametrize("cache_ranges", [[], CACHE_RANGES], ids=["uncached", "cached"])
def test_close_does_not_overtake_a_commit(db, shared_cluster, client_id, cache_ranges):
    async def commit_and_close():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            async with await database.open_session(client_id, cache_ranges=cache_ranges) as session:
                task = asyncio.create_task(create_append(session, "commit", b""))
            await task

    asyncio.run(commit_and_close())
    assert len(db.snapshot().get_range(b"log/", b"log0")) == 1


def test_second_commit_keeps_the_identity_of_the_first(db, shared_cluster, client_id):
    async def deliver_payment():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            tx = database.begin()
            tx.add(b"gold", 100)
            versions = await asyncio.gather(tx.commit(client_id, 1), tx.commit())
            assert tx.commit_id == (client_id, 1)
            return versions

    assert len({*asyncio.run(deliver_payment()), *asyncio.run(deliver_payment())}) == 1
    assert db.snapshot().get(b"gold") == (100).to_bytes(8, "little")


@pytest.mark.parametrize("repetition", ["commit", "block", "other_sequence"])
def test_commit_that_is_cancelled_before_its_start_keeps_its_identity(db, shared_cluster, client_id, repetition):
    async def deliver_payment():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            async with database.begin() as tx:
                tx.add(b"gold", 100)
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(tx.commit(client_id, sequence=1), 0)
                if repetition == "other_sequence":
                    with pytest.raises(tillerkv.InvalidArgumentError):
                        await tx.commit(client_id, 2)
                if repetition != "block":
                    await tx.commit()
            assert tx.commit_id == (client_id, 1)

    for _ in range(2):
        asyncio.run(deliver_payment())
    assert db.snapshot().get(b"gold") == (100).to_bytes(8, "little")


def test_commit_is_a_coroutine_function(unused_address):
    assert inspect.iscoroutinefunction(tillerkv.aio.connect(unused_address).begin().commit)
    transaction = unittest.mock.create_autospec(tillerkv.aio.Transaction, instance=True)
    asyncio.run(transaction.commit(b"payments", 1))
    transaction.commit.assert_awaited_once_with(b"payments", 1)
