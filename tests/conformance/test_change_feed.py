import concurrent.futures
import contextlib
import time

import pytest

import tillerkv
from local_cluster import wait_until
from tillerkv import Mutation


def commit_value(db, key, value=b"1"):
    tx = db.begin()
    tx.set(key, value)
    return tx.commit()


def test_change_has_every_mutation_and_the_metadata_of_its_commit(db, client_id):
    after_version = db.snapshot().version
    tx = db.begin()
    tx.set_annotation(b"trade:17")
    tx.set(b"b/empty", b"")
    tx.clear(b"b/cleared")
    tx.add(b"b/gold", -(1 << 63))
    tx.set_max(b"b/high", 7)
    tx.set_min(b"b/low", -7)
    tx.append_row(b"b/log/", b"entry")
    tx.clear_range(b"b/x", b"b/y")
    version = tx.commit(client_id=client_id, sequence=1)

    feed = db.read_changes(b"", b"\xff", after_version=after_version, until_version=version)
    (change,) = feed

    assert (change.version, change.client_id, change.annotation) == (version, client_id, b"trade:17")
    assert change.commit_time == pytest.approx(time.time(), abs=600)
    assert change.mutations == [
        Mutation("set", b"b/empty", value=b""),
        Mutation("clear", b"b/cleared"),
        Mutation("add", b"b/gold", delta=-(1 << 63)),
        Mutation("set_max", b"b/high", delta=7),
        Mutation("set_min", b"b/low", delta=-7),
        Mutation("set", *db.snapshot().get_range(b"b/log/", b"b/log0")[0]),
        Mutation("clear_range", b"b/x", end=b"b/y"),
    ]
    assert feed.version == version


def test_changes_are_clipped_to_the_range_and_the_versions(db):
    after_version = commit_value(db, b"b")
    tx = db.begin()
    tx.clear_range(b"a", b"z")
    for key in (b"a", b"b", b"c"):
        tx.set(key, b"1")
    tx.commit()
    until_version = commit_value(db, b"c")
    commit_value(db, b"b")

    feed = db.read_changes(b"b", b"c", after_version, until_version)

    assert [change.mutations for change in feed] == [
        [Mutation("clear_range", b"b", end=b"c"), Mutation("set", b"b", b"1")]
    ]
    assert feed.version == until_version
    assert list(db.read_changes(b"b", b"c", until_version, until_version)) == []
    assert list(db.read_changes(b"b", b"b", after_version, until_version)) == []


def test_cursor_resumes_after_the_last_yielded_change(db):
    feed = db.read_changes(b"a", b"b", db.snapshot().version)
    versions = [commit_value(db, b"a") for _ in range(4)]
    assert next(feed).version == feed.version == versions[0]
    feed.close()

    assert list(feed) == []
    assert [change.version for change in db.read_changes(b"a", b"b", feed.version, versions[-1])] == versions[1:]


def test_cursor_advances_while_the_range_is_idle_and_timeouts_lose_nothing(db):
    feed = db.read_changes(b"a", b"b", db.snapshot().version, timeout=0.3)

    def poll_feed():
        with contextlib.suppress(tillerkv.RequestTimeoutError):
            return next(feed)

    outside_version = commit_value(db, b"outside")
    wait_until(lambda: poll_feed() is None and feed.version >= outside_version, "the cursor advances", 60)
    version = commit_value(db, b"a")
    assert wait_until(poll_feed, "the change arrives", 60).version == version


def test_commit_near_the_size_limit_arrives_whole(db):
    after_version = db.snapshot().version
    expected = [Mutation("set", bytes([index]), bytes([index]) * (1 << 20)) for index in range(9)]
    tx = db.begin()
    for mutation in expected:
        tx.set(mutation.key, mutation.value)
    (change,) = db.read_changes(b"", b"\xff", after_version, tx.commit())
    assert change.mutations == expected


def test_closing_the_database_ends_a_waiting_reader(db):
    feed = db.read_changes(b"a", b"b", db.snapshot().version)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        read = executor.submit(next, feed)
        commit_value(db, b"outside")
        db.close()
        assert isinstance(read.exception(), tillerkv.ClosedError)


@pytest.mark.parametrize(
    "arguments, error_class",
    [
        ((b"b", b"a", 1), tillerkv.InvalidArgumentError),
        ((b"", b"\xff\xff", 1), tillerkv.InvalidArgumentError),
        ((b"a", b"b", 2, 1), tillerkv.InvalidArgumentError),
        ((b"a", b"b", 1 << 60), tillerkv.FutureVersionError),
        ((b"a", b"b", 1 << 60, 1 << 60), tillerkv.FutureVersionError),
    ],
)
def test_invalid_range_or_cursor_is_refused(db, arguments, error_class):
    with pytest.raises(error_class):
        next(db.read_changes(*arguments))
