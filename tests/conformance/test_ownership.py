import concurrent.futures
import signal
import threading
import time

import pytest
from local_cluster import wait_until

import tillerkv

# Nothing changes, so any timeout gives the same result.
EXPIRING_TIMEOUT = 0.2
LONG_TTL = 60.0
FAILOVER_TTL = 1.0
# For tests that outlast a TTL. A renewed lease survives a process that is descheduled for a second.
SHORT_TTL = 3.0
# C++ and Go yield whole batches.
for_libraries_that_yield_elements = pytest.mark.parametrize(
    "library", ["python", "asyncio", "nodejs", pytest.param("dotnet", marks=pytest.mark.dotnet)], indirect=True
)


def set_value(source, key):
    source.run(lambda tx: tx.set(key, b""))


def describe_events(events, count):
    return sorted((session.client_id, kind) for session, kind in (next(events) for _ in range(count)))


@pytest.fixture
def lease(db, client_id):
    return db.open_lease(client_id, ttl=LONG_TTL, value=b"\xff\0address")


@pytest.fixture
def other_db(connect, shared_cluster):
    return connect(shared_cluster.addresses)


@pytest.fixture
def other_lease(other_db, client_id):
    return other_db.open_lease(client_id + b"/other", ttl=LONG_TTL)


def test_one_lease_owns_a_client_id_until_its_session_closes(db, lease, other_db, other_lease, client_id):
    record = tillerkv.LeaseRecord(lease.id, client_id, b"\xff\0address", is_live=True)
    assert (lease.name, lease.value, db.get_owner(client_id)) == (record.name, record.value, None)
    session = db.open_session(client_id, lease=lease)
    with pytest.raises(tillerkv.SessionOwnedError) as raised:
        other_db.open_session(client_id, lease=other_lease)
    assert raised.value.owner == other_db.get_owner(client_id) == record
    assert record in other_db.list_leases() and other_db.list_sessions(lease.id) == [client_id]
    set_value(session, b"key")
    session.close()
    assert (other_db.get_owner(client_id), other_db.list_sessions(lease.id)) == (None, [])
    set_value(other_db.open_session(client_id, lease=other_lease), b"key")


def test_planned_move_names_the_owner(db, lease, other_db, other_lease, client_id):
    session = db.open_session(client_id, lease=lease, expected_owner=other_lease.id)
    with pytest.raises(tillerkv.SessionOwnedError):
        other_db.open_session(client_id, lease=other_lease, expected_owner=lease.id + 1000)
    moved = other_db.open_session(client_id, lease=other_lease, expected_owner=lease.id)
    session.wait_until_fenced()
    assert db.get_owner(client_id).id == other_lease.id
    unowned = db.open_session(client_id)
    assert db.get_owner(client_id) is None and unowned.generation == moved.generation + 1


@pytest.mark.parametrize("cause", ["close", "revoke", "same name"])
def test_ended_lease_keeps_its_fenced_sessions_until_they_are_claimed(
    db, lease, other_db, other_lease, client_id, cause
):
    session = db.open_session(client_id, cache_ranges=[(b"a", b"z")], lease=lease)
    with pytest.raises(tillerkv.RequestTimeoutError):
        lease.wait_until_ended(EXPIRING_TIMEOUT)
    {
        "close": lease.close,
        "revoke": lambda: other_db.revoke_lease(lease.id),
        "same name": lambda: other_db.open_lease(client_id),
    }[cause]()
    with pytest.raises(tillerkv.SessionFencedError):
        set_value(session, b"key")
    with pytest.raises(tillerkv.LeaseEndedError):
        db.open_session(client_id, lease=lease)
    lease.wait_until_ended()
    session.wait_until_fenced()
    session.close()
    assert (lease.id, lease.name, lease.value, False) in db.list_leases()
    assert (db.get_owner(client_id), db.list_sessions(lease.id)) == (None, [client_id])
    successor = other_db.open_session(client_id, lease=other_lease)
    assert lease.id not in [record.id for record in db.list_leases()]
    set_value(successor, b"key")


def test_closing_the_database_ends_its_leases_and_releases_no_session(db, lease, other_db, client_id):
    session = db.open_session(client_id, lease=lease)
    set_value(session, b"key")
    db.close()
    assert (lease.id, lease.name, lease.value, False) in other_db.list_leases()
    assert other_db.list_sessions(lease.id) == [session.client_id]


def test_manual_lease_ends_without_calls_of_renew(db, client_id):
    lease = db.open_lease(client_id, ttl=SHORT_TTL, renew="manual")
    for _ in range(30):
        lease.renew()
        time.sleep(SHORT_TTL / 20)
    lease.wait_until_ended()
    with pytest.raises(tillerkv.LeaseEndedError):
        lease.renew()


def test_watch_yields_the_listing_and_then_every_change(db, lease, other_db, client_id):
    changes = (record for record in db.watch_leases() if record.name.startswith(client_id))
    assert next(changes) == (lease.id, lease.name, lease.value, True)
    brief = other_db.open_lease(client_id + b"/brief", ttl=LONG_TTL)
    brief.close()
    assert [next(changes), next(changes)] == [(brief.id, brief.name, b"", is_live) for is_live in (True, False)]


def test_closed_stream_ends(db, lease):
    changes = db.watch_leases()
    changes.close()
    assert list(changes) == []


def test_open_sessions_yields_a_result_for_each_id(db, lease, other_db, other_lease, client_id):
    owned = other_db.open_session(client_id, lease=other_lease)
    names = sorted(b"%s/%d" % (client_id, index) for index in range(600))
    requests = {name: [tillerkv.get_prefix_range(name + b"/")] for name in names}
    results = dict(db.open_sessions(requests | {owned.client_id: [], b"": []}, lease=lease))
    assert results.pop(client_id).owner.id == other_lease.id
    assert isinstance(results.pop(b""), tillerkv.InvalidArgumentError)
    assert {name: session.client_id for name, session in results.items()} == {name: name for name in names}
    set_value(results[names[0]], b"key")
    parts = [db.list_sessions(lease.id, part_index=index, part_count=3) for index in range(3)]
    assert sorted(sum(parts, [])) == db.list_sessions(lease.id) == names and min(map(len, parts)) > 100
    assert list(db.open_sessions({})) == []


@for_libraries_that_yield_elements
def test_closing_open_sessions_releases_the_sessions_that_it_has_not_yielded(db, lease, client_id):
    results = db.open_sessions({b"%s/%d" % (client_id, index): [] for index in range(100)}, lease=lease)
    wait_until(lambda: len(db.list_sessions(lease.id)) == 100, "the claims")
    name, session = next(results)
    results.close()
    wait_until(lambda: db.list_sessions(lease.id) == [name], "the release of the other sessions")


def test_events_report_writes_of_others_and_fences(db, lease, other_db, client_id):
    session = db.open_session(client_id, cache_ranges=[(b"a", b"b")], lease=lease)
    unowned = db.open_session(client_id + b"/unowned")
    set_value(session, b"a/own")
    set_value(other_db, b"outside")
    with pytest.raises(tillerkv.RequestTimeoutError):
        next(db.read_session_events(EXPIRING_TIMEOUT))
    events = db.read_session_events(30)
    set_value(other_db, b"a/mail")
    assert describe_events(events, 1) == [(client_id, "written")]
    other_db.open_session(client_id)
    other_db.open_session(unowned.client_id)
    assert describe_events(events, 2) == [(client_id, "fenced"), (unowned.client_id, "fenced")]


def test_range_that_does_not_fit_in_the_cache_has_events(db, connect, shared_cluster, client_id):
    db.run(lambda tx: tx.set(b"a/large", bytes(100_000)))
    database = connect(shared_cluster.addresses, cache_memory_bytes=10_000)
    session = database.open_session(client_id, cache_ranges=[(b"a", b"b")])
    events = database.read_session_events(30)
    # A timer that loaded the range again would take longer for this many events.
    for _ in range(10):
        set_value(db, b"a/mail")
        assert describe_events(events, 1) == [(client_id, "written")]
    with pytest.raises(tillerkv.UnavailableError):
        session.get_cached_snapshot()


def test_closing_a_lease_waits_for_all_calls_although_the_last_one_times_out(db, lease, client_id):
    def wait_and_write(tx):
        assert is_released.wait(60)
        tx.set(b"key", b"")

    is_released = threading.Event()
    session = db.open_session(client_id, cache_ranges=[(b"a", b"z")], lease=lease)
    first_call, last_call = session.submit(wait_and_write, 60), session.submit(wait_and_write, 0.5)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        closing = executor.submit(lease.close)
        assert isinstance(last_call.exception(60), tillerkv.RequestTimeoutError)
        assert not concurrent.futures.wait([closing], EXPIRING_TIMEOUT).done
        is_released.set()
    assert (first_call.result(60), closing.result()) == (None, None)


@for_libraries_that_yield_elements
def test_waiting_reader_gets_the_events_that_another_one_leaves(db, lease, client_id):
    def read_all_events(events):
        for session, _ in events:
            names.append(session.client_id)

    sessions = dict(db.open_sessions({b"%s/%d" % (client_id, index): [] for index in range(50)}, lease=lease))
    names, first_events, second_events = [], db.read_session_events(), db.read_session_events()
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        # The oldest reader receives the batch. The waits only make that order likely.
        first_read = executor.submit(lambda: names.append(next(first_events)[0].client_id))
        concurrent.futures.wait([first_read], EXPIRING_TIMEOUT)
        concurrent.futures.wait([executor.submit(read_all_events, second_events)], EXPIRING_TIMEOUT)
        try:
            lease.close()
            wait_until(lambda: len(names) >= len(sessions), "all events")
        finally:
            first_events.close()
            second_events.close()
    assert sorted(names) == sorted(sessions)


def test_invalid_arguments_are_refused(db, other_lease, client_id):
    for error_class, message, call in [
        (tillerkv.InvalidArgumentError, "name is empty", lambda: db.open_lease(b"")),
        (tillerkv.InvalidArgumentError, "ttl 50 ms", lambda: db.open_lease(client_id, ttl=0.05)),
        (tillerkv.TooLargeError, "4097", lambda: db.open_lease(client_id, value=bytes(4097))),
        (tillerkv.InvalidArgumentError, "lease_id is 0", lambda: db.revoke_lease(0)),
        (tillerkv.InvalidArgumentError, "part_count 0", lambda: db.list_sessions(1, part_count=0)),
        (tillerkv.InvalidArgumentError, "requires a lease", lambda: db.open_session(client_id, expected_owner=1)),
        (tillerkv.InvalidArgumentError, "another database", lambda: db.open_session(client_id, lease=other_lease)),
    ]:
        with pytest.raises(error_class, match=message):
            call()


def wait_and_measure_pause(future):
    """Returns the longest time in seconds for which this process did not run until `future` was done."""
    max_pause, last_time = 0, time.monotonic()
    while not future.done():
        concurrent.futures.wait([future], 0.01)
        previous_time, last_time = last_time, time.monotonic()
        max_pause = max(max_pause, last_time - previous_time)
    return max_pause


def test_lease_and_session_outlive_the_leader_and_their_node(connect, disposable_cluster, client_id):
    def kill_leader_of_lease():
        leader = disposable_cluster.get_leader_address()
        db = connect(f"{leader},{disposable_cluster.addresses}")
        lease = db.open_lease(client_id, ttl=FAILOVER_TTL)
        session = db.open_session(client_id, cache_ranges=[(b"a", b"z")], lease=lease)
        disposable_cluster.send_signal([leader], signal.SIGKILL)
        with pytest.raises(tillerkv.RequestTimeoutError):
            lease.wait_until_ended(2 * FAILOVER_TTL)
        set_value(session, b"key")

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        attempt = executor.submit(kill_leader_of_lease)
        # A client that is paused for this long may lose its lease. The remaining two nodes permit one more attempt.
        if wait_and_measure_pause(attempt) > FAILOVER_TTL / 2 and attempt.exception():
            attempt = executor.submit(kill_leader_of_lease)
        attempt.result()
