import asyncio

import pytest

import tillerkv
import tillerkv.aio


async def increment(tx):
    count = int(await tx.get(b"count") or 0) + 1
    tx.set(b"count", b"%d" % count)
    return count


@pytest.fixture
def run_with_database(db, shared_cluster):
    async def run_function(function):
        async with await tillerkv.aio.connect(shared_cluster.addresses) as database:
            return await function(database)

    return lambda function: asyncio.run(run_function(function))


def test_offers_every_operation(run_with_database, client_id):
    async def use_operations(db):
        tx = db.begin()
        tx.set(b"a", b"1")
        version = await tx.commit(client_id=client_id, sequence=1)
        assert await db.get_outcome(client_id, 1) == (True, version)
        await db.acknowledge_outcomes(client_id, 1)
        with pytest.raises(tillerkv.OutcomeDiscardedError):
            await db.get_outcome(client_id, 1)
        session = await db.open_session(client_id)
        await session.run(lambda attempt: attempt.set(b"b", b"2"))
        async with session.begin() as tx:
            tx.clear(b"a")
        async with await db.snapshot() as snapshot:
            assert await asyncio.gather(
                snapshot.get_many([b"a", b"b"]), snapshot.get_range(b"", b"z"), snapshot.read([b"b"])
            ) == [[None, b"2"], [(b"b", b"2")], ([b"2"], [])]

    run_with_database(use_operations)


def test_tasks_increment_one_hot_key(run_with_database):
    counts = run_with_database(lambda db: asyncio.gather(*(db.run(increment, timeout=120) for _ in range(200))))
    assert sorted(counts) == list(range(1, 201))


def test_run_raises_application_error(run_with_database, db):
    async def fail_after_write(tx):
        await increment(tx)
        raise LookupError

    with pytest.raises(LookupError):
        run_with_database(lambda database: database.run(fail_after_write))
    assert db.snapshot().get(b"count") is None


def test_cancelled_commit_can_be_awaited_again(run_with_database, db):
    async def cancel_commit(database):
        tx = database.begin()
        tx.add(b"count", 1)
        task = asyncio.create_task(tx.commit())
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        return await tx.commit()

    assert db.snapshot(version=run_with_database(cancel_commit)).get(b"count") == (1).to_bytes(8, "little")


def test_blocking_run_rejects_a_coroutine_function(db):
    with pytest.raises(TypeError, match="tillerkv.aio"):
        db.run(increment)
