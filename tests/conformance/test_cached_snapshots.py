import time

import pytest

import tillerkv

RANGES = [(b"view/a", b"view/c"), (b"view/c", b"view/e"), (b"view/x", b"view/y")]
TIMEOUT = 60


@pytest.fixture
def session(db, client_id):
    return db.open_session(client_id, cache_ranges=RANGES)


def write_rows(tx):
    for key in (b"view/a", b"view/b", b"view/c", b"view/d", b"view/m", b"view/x"):
        tx.set(key, key[-1:])


def test_reads_include_acknowledged_commits_and_commit_nothing(db, session):
    session.run(write_rows)
    commit_count = db.get_statistics().commit_attempt_count
    view = session.get_cached_snapshot(TIMEOUT)
    assert view.get(b"view/a") == b"a"
    assert view.get_many([b"view/x", b"view/a2", b"view/c"]) == [b"x", None, b"c"]
    assert [value for _, value in view.get_range(b"view/a", b"view/e")] == [b"a", b"b", b"c", b"d"]
    assert view.get_range(b"view/a", b"view/d", 2, True) == [(b"view/c", b"c"), (b"view/b", b"b")]
    assert db.get_statistics().commit_attempt_count == commit_count


def test_includes_commits_before_the_opening(db, client_id):
    db.run(write_rows)
    view = db.open_session(client_id, cache_ranges=RANGES).get_cached_snapshot(TIMEOUT)
    assert view.get(b"view/x") == b"x"
    assert view.get_range(b"view/a", b"view/e") == db.snapshot(version=view.version).get_range(b"view/a", b"view/e")


def test_includes_every_kind_of_own_write(db, session):
    def write_all_kinds(tx):
        tx.clear_range(b"view/b", b"view/d")
        tx.add(b"view/a/count", 3)
        tx.append_row(b"view/d/mail/", b"hello")

    session.run(write_rows)
    for _ in range(10):
        session.run(write_all_kinds)
        view = session.get_cached_snapshot(TIMEOUT)
        assert view.get_range(b"view/a", b"view/e") == db.snapshot().get_range(b"view/a", b"view/e")


def test_is_immutable_and_outlives_the_session(db, session):
    session.run(write_rows)
    view = session.get_cached_snapshot(TIMEOUT)
    db.run(lambda tx: tx.set(b"view/a", b"z"))
    deadline = time.monotonic() + TIMEOUT
    while session.get_cached_snapshot(TIMEOUT).get(b"view/a") != b"z":
        assert time.monotonic() < deadline
        time.sleep(0.005)
    session.close()
    assert view.get(b"view/a") == b"a"
    with pytest.raises(tillerkv.ClosedError):
        session.get_cached_snapshot()


def test_refuses_keys_outside_the_ranges(session):
    view = session.get_cached_snapshot(TIMEOUT)
    for read in (
        lambda: view.get(b"view/e"),
        lambda: view.get_many([b"view/a", b""]),
        lambda: view.get_range(b"view/a", b"view/y"),
    ):
        with pytest.raises(tillerkv.InvalidArgumentError, match="cache_ranges"):
            read()


def test_requires_cache_ranges(db, client_id):
    with pytest.raises(tillerkv.InvalidArgumentError, match="cache_ranges"):
        db.open_session(client_id).get_cached_snapshot()
