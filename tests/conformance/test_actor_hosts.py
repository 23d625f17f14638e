import itertools

import pytest
from local_cluster import wait_until

import tillerkv

LONG_TTL = 60.0
GROUP_COUNT = 16_384


def append_text(actor_id, text):
    """Returns a function that appends to the actor's log, and returns the new log."""

    def append(tx):
        log = (tx.get(actor_id + b"/log") or b"") + text
        tx.set(actor_id + b"/log", log)
        return log

    return append


def wait_for_event(events, expected_event):
    assert expected_event in (tuple(event) for event in events)


@pytest.fixture
def actor_set(client_id):
    return client_id[-60:]


@pytest.fixture
def open_host(db, connect, shared_cluster, actor_set):
    """Opens a host in a new client. Closing that ends the host."""

    def open_named_host(name, **options):
        defaults = {"ttl": LONG_TTL, "cache_prefixes": [b"{}/"], "request_prefix": b"{}/requests/"}
        host = connect(shared_cluster.addresses).open_actor_host(actor_set, name, **defaults | options)
        wait_until(lambda: host.get_statistics().group_count > 0, "the host's first groups")
        return host

    return open_named_host


def find_actor(db, actor_set, host):
    actor_ids = (b"%d" % (number % 100) for number in itertools.count())
    return next(actor_id for actor_id in actor_ids if db.locate_actor(actor_set, actor_id) == host.lease)


def test_hosts_share_the_actors_and_name_each_other(db, actor_set, open_host):
    assert (db.locate_actor(actor_set, b"1"), db.list_actor_hosts(actor_set)) == (None, [])
    first, second = open_host(b"first"), open_host(b"second", value=b"\xff\0address")
    assert second.lease == tillerkv.LeaseRecord(second.lease.id, b"second", b"\xff\0address", is_live=True)
    actor_id = find_actor(db, actor_set, second)
    hosts = db.list_actor_hosts(actor_set)
    assert [(host.lease, host.is_draining) for host in hosts] == [(first.lease, False), (second.lease, False)]
    assert sum(host.group_count for host in hosts) == GROUP_COUNT
    assert second.lease.id not in [lease.id for lease in db.list_leases()]

    with pytest.raises(tillerkv.NotOwnerError) as raised:
        first.run(actor_id, append_text(actor_id, b"a"))
    assert (raised.value.owner, raised.value.is_retryable) == (second.lease, False)
    assert second.run(actor_id, append_text(actor_id, b"b")) == b"b"

    second.drain()
    assert first.run(actor_id, append_text(actor_id, b"c")) == b"bc"
    second.close()
    with pytest.raises(tillerkv.ClosedError):
        second.run(actor_id, append_text(actor_id, b"d"))


def test_calls_of_an_actor_take_effect_in_order(open_host):
    host = open_host(b"host", max_pool_size=1)
    calls = [
        host.submit(actor_id, append_text(actor_id, b"%d" % number), prefetch=[b"other"])
        for number in range(10)
        for actor_id in (b"a", b"b")
    ]
    assert [call.result() for call in calls][-2:] == [b"0123456789"] * 2
    assert host.get_statistics()[:4] == (GROUP_COUNT, 2, 1, 20)


def test_request_takes_effect_once(open_host):
    host = open_host(b"host", request_history=2)
    assert host.run(b"a", append_text(b"a", b"1"), request_id=b"1") == b"1"
    assert host.run(b"a", lambda tx: None, request_id=b"2") is None
    assert host.run(b"a", append_text(b"a", b"x"), request_id=b"1") == b"1"
    assert host.submit(b"a", append_text(b"a", b"x"), request_id=b"2").result() is None
    with pytest.raises(ZeroDivisionError):
        host.run(b"a", lambda tx: 1 / 0, request_id=b"3")
    with pytest.raises(tillerkv.InvalidArgumentError, match="1025 bytes"):
        host.run(b"a", lambda tx: bytes(1025), request_id=b"3")
    assert host.run(b"a", lambda tx: b"", request_id=b"3") == b""
    assert host.run(b"a", append_text(b"a", b"x"), request_id=b"3") == b""
    with pytest.raises(tillerkv.OutcomeDiscardedError):
        host.run(b"a", append_text(b"a", b"x"), request_id=b"1")
    assert host.run(b"a", append_text(b"a", b"")) == b"1"


def test_record_names_a_pooled_client_id(db, library, open_host):
    record = library.RunRecord()
    open_host(b"host").run(b"a", append_text(b"a", b"1"), record=record)
    assert record.is_committed and record.commit_id.client_id.startswith(b"~host/")
    with pytest.raises(tillerkv.InvalidArgumentError, match="reserved for actor hosts"):
        db.delete_client(record.commit_id.client_id)


def test_events_follow_the_cache_and_the_lease(db, open_host):
    host = open_host(b"host")
    events = host.read_events(timeout=30)
    with pytest.raises(tillerkv.UnavailableError):
        host.get_cached_snapshot(b"a")
    host.run(b"a", append_text(b"a", b"1"))
    assert host.get_cached_snapshot(b"a", timeout=30).get(b"a/log") == b"1"
    wait_for_event(events, (b"a", "written"))
    db.run(lambda tx: tx.set(b"a/mail", b"gift"))
    wait_for_event(events, (b"a", "written"))
    host.deactivate(b"a")
    wait_for_event(events, (b"a", "deactivated"))

    db.revoke_lease(host.lease.id)
    wait_for_event(events, (None, "ended"))
    with pytest.raises(tillerkv.NotOwnerError) as raised:
        host.run(b"a", append_text(b"a", b"2"))
    assert raised.value.owner is None
    host.close()
    assert list(events) == []


def test_invalid_arguments_change_nothing(db, actor_set, open_host):
    host = open_host(b"host")
    for options in {"cache_prefixes": [b"actor/"]}, {"request_prefix": b""}, {"request_prefix": b"other/{}"}:
        with pytest.raises(tillerkv.InvalidArgumentError, match="prefix"):
            open_host(b"host", **options)
    with pytest.raises(tillerkv.InvalidArgumentError, match="actor_id is empty"):
        host.run(b"", append_text(b"", b"1"))
    with pytest.raises(tillerkv.InvalidArgumentError, match="request_id is empty"):
        host.run(b"a", append_text(b"a", b"1"), request_id=b"")
    with pytest.raises(tillerkv.TooLargeError, match="actor_id size 256"):
        db.locate_actor(actor_set, bytes(256))
    assert host.run(b"a", append_text(b"a", b"2")) == b"2"


def test_owner_lease_is_confirmed_until_its_end(db, client_id):
    lease = db.open_lease(client_id, ttl=LONG_TTL)
    assert lease.is_confirmed
    with pytest.raises(tillerkv.RequestTimeoutError):
        lease.wait_until_unconfirmed(timeout=0.05)
    db.revoke_lease(lease.id)
    lease.wait_until_unconfirmed()
    assert not lease.is_confirmed
