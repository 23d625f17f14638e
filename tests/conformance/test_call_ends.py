"""A `RunRecord` has the outcome of its call, and `close` finishes the calls that were accepted before it."""

import threading
import time

import pytest

import tillerkv

TIMEOUT = 60
CACHE_RANGES = {"session": [], "cached_session": [(b"a", b"z")]}


@pytest.fixture(params=["database", *CACHE_RANGES])
def source(request, db, client_id):
    return db if request.param == "database" else db.open_session(client_id, cache_ranges=CACHE_RANGES[request.param])


def add_one(tx):
    tx.add(b"count", 1)


def read_count(db, **options):
    return int.from_bytes(db.snapshot(**options).get(b"count") or b"", "little")


def test_record_may_be_reused_until_its_call_commits(library, db, source):
    def add_and_raise(tx):
        add_one(tx)
        states.append(record.is_committed)
        raise LookupError

    record, states = library.RunRecord(), []
    with pytest.raises(LookupError):
        source.run(add_and_raise, record=record)
    assert (states, record.is_committed, record.commit_id, record.version) == ([None], False, None, None)
    source.run(add_one, record=record)
    with pytest.raises(tillerkv.InvalidArgumentError, match="new RunRecord"):
        source.run(add_one, record=record)
    assert record.is_committed and record.commit_id.sequence > 0
    assert [read_count(db, version=version) for version in (record.version - 1, record.version, None)] == [0, 1, 1]


def test_record_names_a_pending_commit(library, db, source, shared_cluster):
    record = library.RunRecord()
    for timeout in (1, 4, 16):
        with shared_cluster.pause_servers(shared_cluster.node_addresses), pytest.raises(tillerkv.Error) as raised:
            source.run(add_one, timeout=timeout, record=record)
        if raised.type not in (tillerkv.RequestTimeoutError, tillerkv.UnavailableError):
            break
        # The timeout has expired, or the client has noticed the pause, before the commit was sent.
        source.run(lambda tx: tx.set(b"connected", b""))
        assert (record.is_committed, read_count(db)) == (False, 0)
    assert raised.type is tillerkv.UnknownOutcomeError
    assert (record.is_committed, record.version) == (None, None)
    assert db.get_outcome(*record.commit_id).is_committed == read_count(db)


@pytest.mark.parametrize("closes_session", [False, True])
@pytest.mark.parametrize("session_kind", CACHE_RANGES)
def test_close_finishes_earlier_calls(connect, shared_cluster, db, client_id, session_kind, closes_session):
    def read_and_add(tx):
        has_started.set()
        time.sleep(0.02)
        tx.get(b"~uncached")
        add_one(tx)

    database, has_started = connect(shared_cluster.addresses), threading.Event()
    session = database.open_session(client_id, cache_ranges=CACHE_RANGES[session_kind])
    futures = [session.submit(read_and_add, TIMEOUT) for _ in range(10)]
    assert has_started.wait(TIMEOUT)
    (session if closes_session else database).close()
    assert read_count(db) == 10
    assert [future.result(TIMEOUT) for future in futures] == [None] * 10
    with pytest.raises(tillerkv.ClosedError):
        session.run(add_one)
