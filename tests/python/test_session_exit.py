"""The end of the block of a session or a lease hides no outcome that the block's exception reports."""

import asyncio
import contextlib

import pytest
from test_interruption import MAX_SEND_ATTEMPTS, TIMEOUT, add_one, read_count, wait_for_submissions

import tillerkv
import tillerkv.aio


@pytest.mark.parametrize("error_type", [None, LookupError, KeyboardInterrupt])
def test_error_of_close_is_raised_only_if_the_block_succeeds(shared_cluster, client_id, error_type):
    database = tillerkv.connect(shared_cluster.addresses)
    with pytest.raises(error_type or tillerkv.ClosedError), database.open_session(client_id):
        database.close()
        if error_type:
            raise error_type


@pytest.mark.parametrize("error_type", [None, LookupError])
@pytest.mark.parametrize("module", [tillerkv, tillerkv.aio])
def test_error_of_a_lease_close_is_raised_only_if_the_block_succeeds(
    shared_cluster, client_id, module, error_type, monkeypatch
):
    def finish_block():
        stack.enter_context(shared_cluster.pause_servers(shared_cluster.node_addresses))
        if error_type:
            raise error_type

    async def run_block():
        async with await database.open_lease(client_id, ttl=60):
            finish_block()

    monkeypatch.setattr(module.OwnerLease.close, "__defaults__", (0.1,))
    database = module.connect(shared_cluster.addresses)
    with contextlib.ExitStack() as stack, pytest.raises(error_type or tillerkv.Error):
        if module is tillerkv.aio:
            asyncio.run(run_block())
        else:
            with database.open_lease(client_id, ttl=60):
                finish_block()


@pytest.mark.parametrize("cancelled_step", [None, "run", "close"])
@pytest.mark.parametrize("cache_ranges", [[], [(b"a", b"z")]])
def test_pending_commit_can_be_resolved_outside_the_block(db, shared_cluster, client_id, cache_ranges, cancelled_step):
    async def run_in_block(session):
        async with session:
            with contextlib.ExitStack() as stack:
                if cancelled_step == "close":
                    stack.callback(asyncio.current_task().cancel)
                await session.run(add_one, TIMEOUT, record=record)

    async def close_database():
        database = tillerkv.aio.connect(shared_cluster.addresses)
        session = await database.open_session(client_id, cache_ranges=cache_ranges)
        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            task = asyncio.create_task(run_in_block(session))
            await wait_for_submissions(database, 1)
            if cancelled_step == "run":
                task.cancel()
            await database.close(timeout=0)
        with pytest.raises(asyncio.CancelledError if cancelled_step else tillerkv.Error) as raised:
            await task
        return raised.value

    for _ in range(MAX_SEND_ATTEMPTS):
        record = tillerkv.RunRecord()
        error = asyncio.run(close_database())
        if record.is_committed is not False:
            break
        assert read_count(db) == 0 and (cancelled_step or isinstance(error, tillerkv.ClosedError))
    assert cancelled_step or isinstance(error, tillerkv.UnknownOutcomeError)
    commit_id = record.commit_id if cancelled_step else (error.client_id, error.sequence)
    assert db.get_outcome(*commit_id).is_committed == read_count(db)
