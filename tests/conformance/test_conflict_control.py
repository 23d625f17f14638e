"""Snapshot reads, explicit conflict ranges, `set_max`, `set_min` and `iterate_range`, with and without a cache."""

import itertools
import random

import pytest
from local_cluster import wait_until

import tillerkv

CACHE_RANGES = {"cached": [(b"a", b"z")], "partly_cached": [(b"k0500", b"k2000")]}
READS = {
    "get": lambda tx, **options: tx.get(b"k1", **options),
    "get_many": lambda tx, **options: tx.get_many([b"k1"], **options),
    "get_range": lambda tx, **options: tx.get_range(b"k", b"l", **options),
    "read": lambda tx, **options: tx.read([b"k1"], [(b"k", b"l")], **options),
    "iterate_range": lambda tx, **options: list(tx.iterate_range(b"k", b"l", **options)),
}


@pytest.fixture(params=["database", *CACHE_RANGES])
def source(request, db, client_id):
    return db if request.param == "database" else db.open_session(client_id, cache_ranges=CACHE_RANGES[request.param])


@pytest.fixture
def store_rows(shared_cluster, db):
    with tillerkv.connect(shared_cluster.addresses) as writer:
        yield lambda rows: writer.run(lambda tx: [tx.set(*row) for row in rows.items()])


@pytest.fixture
def has_conflict(source, store_rows):
    """Whether a run is repeated if another client writes `key` between its two steps."""

    def run_steps(first_step, key=b"k1", second_step=lambda tx: None):
        def run_attempt(tx):
            tx.set(b"result", b"")
            first_step(tx)
            if next(attempt_indexes) == 0:
                store_rows({key: b"changed"})
            second_step(tx)

        attempt_indexes = itertools.count()
        source.run(run_attempt)
        return next(attempt_indexes) > 1

    return run_steps


def encode_integer(integer):
    return integer.to_bytes(8, "little", signed=True)


@pytest.mark.parametrize("source", ["database", "cached"], indirect=True)
@pytest.mark.parametrize("snapshot", [False, True])
@pytest.mark.parametrize("read_name", READS)
def test_only_a_snapshot_read_has_no_conflict(has_conflict, read_name, snapshot):
    assert has_conflict(lambda tx: READS[read_name](tx, snapshot=snapshot)) != snapshot


@pytest.mark.parametrize("read_name", ["get", "get_range"])
def test_read_after_a_snapshot_scan_of_the_same_gap_conflicts(has_conflict, read_name):
    assert has_conflict(lambda tx: [tx.get_range(b"k", b"l", snapshot=True), READS[read_name](tx)])


@pytest.mark.parametrize("source", ["database", "cached"], indirect=True)
@pytest.mark.parametrize("key", [b"k1", b"~uncached"])
def test_snapshot_read_has_no_conflict_beside_other_reads(has_conflict, store_rows, key):
    def read_both(tx):
        tx.get(b"own")
        store_rows({b"~other": b"advances the version"})
        tx.get(key, snapshot=True)

    assert not has_conflict(read_both, key, lambda tx: tx.get(b"own/other"))


@pytest.mark.parametrize("source", ["database", "cached"], indirect=True)
def test_ordinary_read_after_a_snapshot_read_sees_the_same_state(source, db, store_rows):
    def read_pair(tx):
        first_value = tx.get(b"~uncached", snapshot=True)
        if next(attempt_indexes) == 0:
            store_rows({b"k1": b"new", b"~uncached": b"new"})
            if source is not db:
                wait_until(lambda: source.get_cached_snapshot(30).get(b"k1"), "the update of the cache")
        return first_value, tx.get(b"k1")

    attempt_indexes = itertools.count()
    assert len(set(source.run(read_pair))) == 1


@pytest.mark.parametrize("source", ["database", "cached"], indirect=True)
def test_snapshot_read_is_as_new_as_a_finished_watch(source, db, store_rows):
    for value in (b"%d" % index for index in range(20)):
        watch = source.run(lambda tx: tx.watch(b"k1"))
        store_rows({b"k1": value})
        watch.wait()
        assert source is db or source.get_cached_snapshot(30).get(b"k1") == value
        assert source.run(lambda tx: tx.get(b"k1", snapshot=True)) == value


@pytest.mark.parametrize("source", ["database", "cached"], indirect=True)
def test_snapshot_reads_inside_and_outside_a_cache_see_one_state(source, store_rows):
    def read_pair(tx):
        first_value = tx.get(b"k1", snapshot=True)
        if next(attempt_indexes) == 0:
            store_rows({b"k1": b"new", b"~uncached": b"new"})
        return first_value, tx.get(b"~uncached", snapshot=True)

    attempt_indexes = itertools.count()
    assert len(set(source.run(read_pair))) == 1


@pytest.mark.parametrize("source", ["database", "cached"], indirect=True)
@pytest.mark.parametrize("key, expected", [(b"k0", False), (b"k1", True), (b"k2", False)])
def test_conflict_range_is_validated_at_the_version_of_an_earlier_read(has_conflict, key, expected):
    def add_conflict_range(tx):
        if expected:
            tx.get_many([b"~uncached", b"other"])
        tx.add_read_conflict_range(b"k1", b"k2")

    assert has_conflict(lambda tx: tx.get_range(b"k", b"l", snapshot=True), key, add_conflict_range) == expected


@pytest.mark.parametrize("key, expected", [(b"k0", False), (b"k1", True)])
def test_conflict_range_of_a_run_without_reads(has_conflict, key, expected):
    assert has_conflict(lambda tx: tx.add_read_conflict_range(b"k1", b"k2"), key) == expected


def test_new_client_commits_a_conflict_range_without_reads(db, connect, shared_cluster):
    db.run(lambda tx: tx.set(b"k1", b"old"))
    connect(shared_cluster.addresses).run(lambda tx: [tx.add_read_conflict_range(b"k", b"l"), tx.set(b"k1", b"new")])
    assert db.snapshot().get(b"k1") == b"new"


def test_conflict_range_of_begin(source, store_rows):
    reading_tx, blind_tx = source.begin(), source.begin()
    reading_tx.get(b"other")
    for tx in (reading_tx, blind_tx):
        tx.add_read_conflict_range(b"k", b"l")
        tx.set(b"result", b"")
    store_rows({b"k1": b""})
    for tx in (reading_tx, blind_tx):
        with pytest.raises(tillerkv.ConflictError):
            tx.commit()
    with pytest.raises(tillerkv.InvalidArgumentError):
        source.begin().add_read_conflict_range(b"l", b"k")


def test_set_max_and_set_min_compare_signed_integers_without_a_conflict(db, source, has_conflict):
    def record_score(tx):
        tx.set_max(b"k1max", score)
        tx.set_min(b"k1min", score)

    for score in (-5, 300, -700, 2):
        source.run(record_score)
    assert source.run(lambda tx: tx.get_many([b"k1max", b"k1min"])) == [encode_integer(300), encode_integer(-700)]
    assert not has_conflict(record_score, b"k1max")


def test_oversized_annotation_fails_the_commit(db, source):
    source.run(lambda tx: [tx.set_annotation(bytes(256)), tx.set(b"k1", b"first")])
    with pytest.raises(tillerkv.TooLargeError):
        source.run(lambda tx: [tx.set(b"k1", b"second"), tx.set_annotation(bytes(257))])
    assert db.snapshot().get(b"k1") == b"first"


@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize("row_count, value_size", [(0, 0), (128, 1), (3000, 10), (12, 300_000)])
def test_iterator_yields_the_rows_with_earlier_writes(db, source, store_rows, row_count, value_size, reverse):
    def write_and_iterate(tx):
        tx.clear_range(b"k0400", b"k0700")
        tx.set(b"k0600x", b"own")
        return list(tx.iterate_range(b"k", b"l", reverse))

    generator = random.Random(1)
    rows = {b"k%04d" % index: generator.randbytes(value_size) for index in range(row_count)}
    store_rows(rows | {b"j": b"", b"l": b""})
    assert list(db.snapshot().iterate_range(b"k", b"l", reverse)) == sorted(rows.items(), reverse=reverse)
    expected_rows = [row for row in rows.items() if not b"k0400" <= row[0] < b"k0700"] + [(b"k0600x", b"own")]
    assert source.run(write_and_iterate) == sorted(expected_rows, reverse=reverse)


@pytest.mark.parametrize("key, expected", [(b"k0199", True), (b"k2999", False)])
def test_abandoned_iterator_conflicts_only_on_fetched_pages(source, store_rows, has_conflict, key, expected):
    store_rows({b"k%04d" % index: b"" for index in range(3000)})
    source.run(lambda tx: tx.get(b"k1000"))  # A cache then has the rows.
    assert has_conflict(lambda tx: list(itertools.islice(tx.iterate_range(b"k", b"l"), 200)), key) == expected
