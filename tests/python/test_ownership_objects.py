"""The Python objects of owner leases, beyond what all clients share."""

import asyncio
import gc
import sys
import time

import pytest
from local_cluster import wait_until

import tillerkv
import tillerkv.aio


def test_abandoned_iterator_leaves_its_events_to_the_next_one(db, client_id):
    lease = db.open_lease(client_id, ttl=60)
    sessions = dict(db.open_sessions({b"%s/%d" % (client_id, index): [] for index in range(5)}, lease=lease))
    lease.close()
    events = [next(db.read_session_events(30)) for _ in sessions]
    assert set(events) == {(session, "fenced") for session in sessions.values()}


def test_sessions_that_are_not_yielded_are_released(db, client_id):
    lease = db.open_lease(client_id, ttl=60)
    name, session = next(db.open_sessions({b"%s/%d" % (client_id, index): [] for index in range(3000)}, lease=lease))
    wait_until(lambda: db.list_sessions(lease.id) == [name], "the release of the other sessions")
    assert session.client_id == name


def test_dropped_sessions_stay_listed_for_a_takeover(db, client_id):
    lease = db.open_lease(client_id, ttl=60)
    names = sorted(dict(db.open_sessions({b"%s/%d" % (client_id, index): [] for index in range(50)}, lease=lease)))
    # This release follows the last requests of the dropped sessions.
    db.open_session(client_id, lease=lease).close()
    assert db.list_sessions(lease.id) == names


def test_closing_a_lease_finishes_the_calls_of_its_sessions(db, client_id):
    with db.open_lease(client_id, ttl=60) as lease:
        session = db.open_session(client_id, cache_ranges=[(b"a", b"z")], pipeline_depth=1, lease=lease)
        futures = [session.submit(lambda tx: tx.add(b"count", 1)) for _ in range(20)]
    assert [future.exception() for future in futures] == [None] * 20


def test_cancelled_reader_loses_no_element(shared_cluster, client_id):
    async def read_after_cancellation():
        async with tillerkv.aio.connect(shared_cluster.addresses) as db:
            events = db.read_session_events(30)
            async with await db.open_lease(client_id, ttl=60) as lease:
                session = await db.open_session(client_id, lease=lease)
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(anext(events), 0.05)
            assert await anext(events) == (session, "fenced")

    asyncio.run(read_after_cancellation())


def test_lease_of_a_cancelled_call_ends(shared_cluster, client_id):
    async def cancel_opening():
        async with tillerkv.aio.connect(shared_cluster.addresses) as db:
            await db.open_lease(client_id + b"/listed", ttl=60)
            changes = db.watch_leases(30)
            await anext(changes)
            with shared_cluster.pause_servers(shared_cluster.get_table_addresses()):
                opening = asyncio.create_task(db.open_lease(client_id, ttl=600))
                await asyncio.sleep(0)
                # A call that is cancelled before the client's thread has sent it opens no lease.
                with pytest.raises(tillerkv.Error):
                    await db.snapshot(timeout=0.02)
                opening.cancel()
            states = (record.is_live async for record in changes if record.name == client_id)
            assert [await anext(states), await anext(states)] == [True, False]

    asyncio.run(cancel_opening())


def test_wrong_types_are_refused(db, client_id):
    with pytest.raises(TypeError, match="lease must be an OwnerLease, not int"):
        db.open_session(client_id, lease=7)
    with pytest.raises(TypeError, match="must map each client ID"):
        db.open_sessions([client_id])
    with pytest.raises(tillerkv.InvalidArgumentError, match="renew must be"):
        db.open_lease(client_id, renew="manually")


def test_events_of_a_cancelled_reader_go_to_the_next_stream(shared_cluster, client_id):
    async def replace_reader():
        async with tillerkv.aio.connect(shared_cluster.addresses) as db:
            async with await db.open_lease(client_id, ttl=60) as lease:
                session = await db.open_session(client_id, lease=lease)
                old_events = db.read_session_events()
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(anext(old_events), 0.05)
            assert await anext(db.read_session_events(30)) == (session, "fenced")

    asyncio.run(replace_reader())


@pytest.mark.parametrize("is_bulk", [False, True])
def test_claim_that_lands_before_its_cancellation_is_released(db, shared_cluster, client_id, is_bulk):
    async def cancel_claim():
        async with tillerkv.aio.connect(shared_cluster.addresses) as engine:
            lease = await engine.open_lease(client_id, ttl=60)
            with shared_cluster.pause_servers(shared_cluster.get_table_addresses()):
                if is_bulk:
                    claim = asyncio.ensure_future(anext(engine.open_sessions({client_id: []}, lease=lease)))
                else:
                    claim = asyncio.ensure_future(engine.open_session(client_id, lease=lease))
                await asyncio.sleep(0)
            # These calls block the event loop, so the task cannot receive its result.
            wait_until(lambda: db.get_owner(client_id), "the claim")
            db.snapshot()
            claim.cancel()
            await asyncio.wait([claim])
            del claim
            gc.collect()
            wait_until(lambda: db.get_owner(client_id) is None, "the release")

    asyncio.run(cancel_claim())


def test_cancelled_task_that_stays_referenced_releases_the_claims_of_its_loop(db, shared_cluster, client_id):
    async def open_sessions(engine, lease):
        async for _ in engine.open_sessions({client_id: []}, lease=lease):
            pass

    async def cancel_loop():
        async with tillerkv.aio.connect(shared_cluster.addresses) as engine:
            lease = await engine.open_lease(client_id, ttl=600)
            with shared_cluster.pause_servers(shared_cluster.get_table_addresses()):
                task = asyncio.create_task(open_sessions(engine, lease))
                await asyncio.sleep(0)
            wait_until(lambda: db.get_owner(client_id), "the claim")
            task.cancel()
            await asyncio.wait([task])
            wait_until(lambda: db.get_owner(client_id) is None, "the release")
            assert task.cancelled()

    asyncio.run(cancel_loop())


@pytest.mark.parametrize("is_bulk", [False, True])
def test_close_of_a_lease_abandons_only_its_own_run_on_the_same_thread(db, client_id, is_bulk):
    def write_and_close(tx):
        tx.set(b"gold", b"")
        lease.close(30)

    lease, other_lease = db.open_lease(client_id, ttl=600), db.open_lease(client_id + b"/other", ttl=600)
    session = (
        next(db.open_sessions({client_id: []}, lease=lease))[1] if is_bulk else db.open_session(client_id, lease=lease)
    )
    session.run(lambda tx: other_lease.close())
    with pytest.raises(tillerkv.Error) as raised:
        session.run(write_and_close, timeout=600)
    assert (raised.value.code, db.snapshot().get(b"gold")) == ("cancelled", None)


@pytest.mark.parametrize("line_count", range(1, 10))
def test_close_of_a_lease_at_each_line_of_the_start_of_a_run_does_not_wait(db, client_id, line_count):
    lease = db.open_lease(client_id, ttl=60)
    session = db.open_session(client_id, lease=lease, cache_ranges=[(b"a", b"z")])
    line_numbers, durations = [], []

    def trace_run(frame, event, argument):
        """Interrupts `run` as a signal handler does."""
        if frame.f_code is not tillerkv.Session.run.__code__:
            return None
        if event == "line":
            line_numbers.append(frame.f_lineno)
            if len(line_numbers) == line_count:
                start_time = time.monotonic()
                lease.close(40)
                durations.append(time.monotonic() - start_time)
        return trace_run

    previous_trace = sys.gettrace()
    sys.settrace(trace_run)
    try:
        with pytest.raises(tillerkv.Error):
            session.run(lambda tx: tx.set(b"gold", b"1"), timeout=100)
    finally:
        sys.settrace(previous_trace)
    assert durations[0] < 40
    assert db.snapshot().get(b"gold") is None
