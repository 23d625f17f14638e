"""The rules for errors, closes and abandoned readers, which hold in every language."""

import concurrent.futures
import threading

import pytest
from local_cluster import wait_until

import tillerkv

TIMEOUT = 60
# The awaited event cannot happen, so any timeout gives the same result.
EXPIRING_TIMEOUT = 0.2
CACHE_RANGES = {"session": [], "cached_session": [(b"a", b"z")]}


@pytest.fixture
def database(connect, shared_cluster, db):
    """A second client, which the test may close."""
    return connect(shared_cluster.addresses)


@pytest.fixture(params=["database", *CACHE_RANGES])
def source(request, database, client_id):
    if request.param == "database":
        return database
    return database.open_session(client_id, cache_ranges=CACHE_RANGES[request.param])


@pytest.fixture
def executor():
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        yield pool


def resolve_outcome(db, error):
    is_unknown = isinstance(error, tillerkv.UnknownOutcomeError)
    return is_unknown and db.get_outcome(error.client_id, error.sequence).is_committed


def is_pending(future):
    return not concurrent.futures.wait([future], EXPIRING_TIMEOUT).done


@pytest.mark.parametrize("has_failed", [False, True])
def test_close_waits_for_a_running_function_and_keeps_its_result(db, source, executor, has_failed):
    def write_after_release(tx):
        has_started.set()
        assert is_released.wait(TIMEOUT)
        tx.set(b"key", b"1")
        if has_failed:
            raise LookupError

    has_started, is_released = threading.Event(), threading.Event()
    call = executor.submit(source.run, write_after_release, TIMEOUT)
    assert has_started.wait(TIMEOUT)
    closing = executor.submit(source.close, TIMEOUT)
    was_pending = is_pending(closing)
    is_released.set()
    closing.result(TIMEOUT)
    assert was_pending and db.snapshot().get(b"key") == (None if has_failed else b"1")
    assert type(call.exception(TIMEOUT)) is (LookupError if has_failed else type(None))


@pytest.mark.parametrize("closes_session", [False, True])
@pytest.mark.parametrize("session_kind", CACHE_RANGES)
def test_close_waits_for_all_calls_although_the_last_one_times_out(
    db, database, client_id, executor, session_kind, closes_session
):
    def write_after_release(tx):
        has_started.set()
        assert is_released.wait(TIMEOUT)
        tx.set(b"first", b"")

    has_started, is_released = threading.Event(), threading.Event()
    session = database.open_session(client_id, cache_ranges=CACHE_RANGES[session_kind])
    first_call = session.submit(write_after_release, TIMEOUT)
    assert has_started.wait(TIMEOUT)
    last_call = session.submit(lambda tx: is_released.wait(TIMEOUT), EXPIRING_TIMEOUT)
    closing = executor.submit((session if closes_session else database).close, TIMEOUT)
    was_pending = not concurrent.futures.wait([closing], 4 * EXPIRING_TIMEOUT).done
    is_released.set()
    closing.result(TIMEOUT)
    assert was_pending and db.snapshot().get_range(b"a", b"z") == [(b"first", b"")]
    assert first_call.result(TIMEOUT) is None
    last_call.exception(TIMEOUT)


def test_close_replaces_no_unknown_outcome_of_a_run(db, database, source, shared_cluster, executor):
    source.run(lambda tx: tx.set(b"connected", b""))
    attempt_count = database.get_statistics().commit_attempt_count
    with shared_cluster.pause_servers(shared_cluster.node_addresses):
        call = executor.submit(source.run, lambda tx: tx.set(b"key", b"1"), TIMEOUT)
        wait_until(lambda: database.get_statistics().commit_attempt_count > attempt_count, "the commit")
        database.close(0)
        error = call.exception(TIMEOUT)
    # A slow client may have lost its connection before it sent the commit.
    assert isinstance(error, (tillerkv.UnknownOutcomeError, tillerkv.ClosedError)) and not error.is_retryable
    assert resolve_outcome(db, error) == (db.snapshot().get(b"key") == b"1")


@pytest.mark.parametrize("method", ["commit", "run", "revoke_lease", "delete_client"])
def test_call_that_reports_a_retryable_error_takes_no_effect(db, database, shared_cluster, client_id, method):
    lease, tx = db.open_lease(client_id, ttl=60.0), database.begin()
    session = db.open_session(client_id)
    database.run(lambda other: other.set(b"connected", b""))
    tx.set(b"key", b"")
    calls = {
        "commit": lambda: tx.commit(timeout=EXPIRING_TIMEOUT),
        "run": lambda: database.run(lambda other: other.set(b"key", b""), EXPIRING_TIMEOUT),
        "revoke_lease": lambda: database.revoke_lease(lease.id, EXPIRING_TIMEOUT),
        "delete_client": lambda: database.delete_client(client_id, EXPIRING_TIMEOUT),
    }
    with shared_cluster.pause_servers(shared_cluster.node_addresses), pytest.raises(tillerkv.Error) as raised:
        calls[method]()
    assert raised.value.code != "cancelled"
    # This follows any request that the call has left on the connection.
    database.run(lambda other: other.set(b"connected", b""))
    if method in ("commit", "run"):
        assert resolve_outcome(db, raised.value) == (db.snapshot().get(b"key") is not None)
    if raised.value.is_retryable:
        assert session.run(lambda other: other.get(b"key")) is None
        assert any(record.id == lease.id and record.is_live for record in db.list_leases())


def test_iterator_that_fails_after_some_rows_never_ends_normally(db, database):
    for index in range(16):
        db.run(lambda tx: tx.set(b"row/%02d" % index, bytes(1 << 19)))
        db.run(lambda tx: [tx.set(b"item/%02d/%02d" % (index, offset), b"") for offset in range(20)])
    rows = database.snapshot().iterate_range(b"a", b"z")
    next(rows)
    database.close(0)
    # C++ refuses a call after the error as an invalid one.
    for error_class in tillerkv.ClosedError, tillerkv.Error, tillerkv.Error:
        with pytest.raises(error_class):
            list(rows)


@pytest.mark.parametrize("is_closed", [False, True])
def test_event_goes_to_the_next_reader_after_an_abandoned_read(db, database, client_id, is_closed):
    session = database.open_session(client_id)
    abandoned_events = database.read_session_events(EXPIRING_TIMEOUT)
    with pytest.raises(tillerkv.RequestTimeoutError):
        next(abandoned_events)
    if is_closed:
        abandoned_events.close()
    db.open_session(client_id)
    fenced_session, kind = next(database.read_session_events(TIMEOUT))
    assert (fenced_session.client_id, kind) == (session.client_id, "fenced")


def test_closing_unread_open_sessions_releases_its_claims(db, client_id):
    lease = db.open_lease(client_id, ttl=60.0)
    results = db.open_sessions({b"%s/%d" % (client_id, index): [] for index in range(20)}, lease=lease)
    wait_until(lambda: len(db.list_sessions(lease.id)) == 20, "the claims")
    results.close()
    wait_until(lambda: not db.list_sessions(lease.id), "the release of the sessions")
