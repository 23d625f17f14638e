import random
import struct

import pytest

import tillerkv


def encode_integer(value):
    return struct.pack("<q", value)


def write_rows(db, rows):
    tx = db.begin()
    for key, value in rows.items():
        tx.set(key, value)
    return tx.commit()


def test_reads_committed_writes(db):
    write_rows(db, {b"": b"empty key", b"a": b"", b"b\x00\xff": b"\x00"})
    tx = db.begin()
    assert tx.snapshot_version is None
    assert tx.get(b"") == b"empty key"
    assert tx.get_many([b"b\x00\xff", b"absent", b"a", b"a"]) == [b"\x00", None, b"", b""]
    assert tx.get_many([]) == []
    assert tx.get_range(b"a", b"a") == []
    assert tx.read([b"a"], [(b"a", b"b"), tillerkv.Range(b"", b"\xff", limit=1, reverse=True)]) == (
        [b""],
        [[(b"a", b"")], [(b"b\x00\xff", b"\x00")]],
    )
    assert tx.commit() >= tx.snapshot_version
    assert tx.commit_id is None


def test_reads_more_than_one_reply_holds(db):
    rows = {b"small/%05d" % index: b"%d" % index for index in range(3000)}
    rows |= {b"large/%d" % index: bytes([index]) * 2**20 for index in range(5)}
    write_rows(db, rows)
    snapshot = db.snapshot()
    assert snapshot.get_many(list(rows)) == list(rows.values())
    assert snapshot.get_range(b"", b"\xff") == sorted(rows.items())
    assert snapshot.get_range(b"", b"\xff", limit=3004, reverse=True) == sorted(rows.items(), reverse=True)[:3004]
    assert snapshot.read(ranges=[(key, key + b"\x00") for key in rows])[1] == [[row] for row in rows.items()]


def test_add_pads_keeps_suffix_and_wraps(db):
    write_rows(db, {b"short": b"\x01", b"long": encode_integer(1) + b"tail", b"maximum": encode_integer(2**63 - 1)})
    keys = [b"absent", b"short", b"long", b"maximum"]
    expected = [encode_integer(1), encode_integer(2), encode_integer(2) + b"tail", encode_integer(-(2**63))]
    tx = db.begin()
    for key in keys:
        tx.add(key, 1)
    assert tx.get_many(keys) == expected
    tx.commit()
    assert db.snapshot().get_many(keys) == expected


def test_versionstamped_key_holds_commit_version(db):
    tx = db.begin()
    tx.set_versionstamped_key(b"mail/" + bytes(8) + b"/to", 5, b"hello")
    version = tx.commit()
    assert db.snapshot().get_range(b"mail/", b"mail0") == [(b"mail/" + version.to_bytes(8, "big") + b"/to", b"hello")]


def test_appended_rows_sort_in_commit_order(db):
    later_tx, tx = db.begin(), db.begin()
    later_tx.append_row(b"mail/", b"last")
    for index in range(300):
        tx.append_row(b"mail/", b"%d" % index)
    version, later_version = tx.commit(), later_tx.commit()
    expected_rows = [(b"mail/" + struct.pack(">QI", version, index), b"%d" % index) for index in range(300)]
    expected_rows.append((b"mail/" + struct.pack(">QI", later_version, 0), b"last"))
    assert db.snapshot().get_range(b"mail/", b"mail0") == expected_rows


def test_statistics_count_commits_and_aborts(db):
    tx = db.begin()
    tx.set(b"copy", tx.get(b"key") or b"")
    write_rows(db, {b"key": b""})
    with pytest.raises(tillerkv.ConflictError):
        tx.commit()
    statistics = db.get_statistics()
    assert (statistics.commit_attempt_count, statistics.commit_count, statistics.abort_count) == (3, 2, 1)


@pytest.mark.parametrize("seed", range(4))
def test_reads_own_writes_like_a_dict(db, seed):
    generator = random.Random(seed)
    keys = sorted(bytes([letter]) + suffix for letter in b"abcdefgh" for suffix in (b"", b"\x00", b"\x00\x00", b"x"))
    model = {}
    for _ in range(15):
        tx = db.begin()
        for _ in range(40):
            key = generator.choice(keys)
            begin, end = sorted(generator.choices([b"", b"\xff"] + keys, k=2))
            operation = generator.choices(["set", "clear", "clear_range", "add", "get", "scan"], [6, 2, 1, 3, 2, 6])[0]
            if operation == "set":
                model[key] = generator.randbytes(generator.randrange(10))
                tx.set(key, model[key])
            elif operation == "clear":
                model.pop(key, None)
                tx.clear(key)
            elif operation == "clear_range":
                model = {row_key: value for row_key, value in model.items() if not begin <= row_key < end}
                tx.clear_range(begin, end)
            elif operation == "add":
                delta = generator.randrange(-1000, 1000)
                value = model.get(key, b"")
                model[key] = ((int.from_bytes(value[:8], "little") + delta) % 2**64).to_bytes(8, "little") + value[8:]
                tx.add(key, delta)
            elif operation == "get":
                assert tx.get_many([key, keys[0]]) == [model.get(key), model.get(keys[0])]
            else:
                limit, reverse = generator.randrange(5), generator.random() < 0.5
                rows = sorted((row for row in model.items() if begin <= row[0] < end), reverse=reverse)
                assert tx.get_range(begin, end, limit, reverse) == rows[: limit or None]
        tx.commit()
        assert db.snapshot().get_range(b"", b"\xff") == sorted(model.items())


@pytest.mark.parametrize(
    "access, written_key, has_conflict",
    [
        (lambda tx: tx.get(b"b"), b"b", True),
        (lambda tx: tx.get(b"absent"), b"absent", True),
        (lambda tx: tx.get(b"b"), b"b\x00", False),
        (lambda tx: tx.get_range(b"a", b"z"), b"y", True),
        (lambda tx: tx.get_range(b"a", b"z"), b"z", False),
        (lambda tx: tx.get_range(b"a", b"z", limit=1), b"a", True),
        (lambda tx: tx.get_range(b"a", b"z", limit=1), b"b", True),
        (lambda tx: tx.get_range(b"a", b"z", limit=1), b"b\x00", False),
        (lambda tx: tx.get_range(b"a", b"z", limit=1, reverse=True), b"d", True),
        (lambda tx: tx.get_range(b"a", b"z", limit=1, reverse=True), b"c", False),
        (lambda tx: (tx.set(b"c", b""), tx.get_range(b"a", b"z")), b"c", False),
        (lambda tx: (tx.get_range(b"a", b"z"), tx.set(b"c", b"")), b"c", True),
        (lambda tx: (tx.clear_range(b"c", b"e"), tx.get_range(b"a", b"z")), b"d", False),
        (lambda tx: (tx.get(b"d"), tx.add(b"b", 1)), b"b", False),
        (lambda tx: (tx.add(b"b", 1), tx.get(b"b")), b"b", True),
    ],
)
def test_conflicts_with_exactly_what_was_read(db, access, written_key, has_conflict):
    write_rows(db, {b"b": b"1", b"d": b"2"})
    tx = db.begin()
    access(tx)
    tx.set(b"~result", b"written")
    winning_version = write_rows(db, {written_key: b"new"})
    if has_conflict:
        with pytest.raises(tillerkv.ConflictError) as raised:
            tx.commit()
        assert raised.value.is_retryable
        assert raised.value.version == winning_version
        assert raised.value.conflict_range[0] <= written_key < raised.value.conflict_range[1]
    else:
        assert tx.commit() > winning_version
    assert db.snapshot().get(b"~result") == (None if has_conflict else b"written")


def test_read_only_commit_is_validated(db):
    tx = db.begin()
    tx.get(b"key")
    write_rows(db, {b"key": b"new"})
    with pytest.raises(tillerkv.ConflictError):
        tx.commit()


def test_read_only_run_is_repeated_once_at_a_confirmed_version(db):
    seen_values = []

    def read_and_overwrite(tx):
        seen_values.append(tx.get(b"key"))
        write_rows(db, {b"key": b"%d" % len(seen_values)})
        return seen_values[-1]

    assert db.run(read_and_overwrite) == b"1"
    assert seen_values == [None, b"1"]


def test_run_raises_application_error_only_for_current_reads(db):
    def spend_gold(tx):
        if tx.get(b"gold") is None:
            write_rows(db, {b"gold": b"1"})
            raise LookupError("no gold")
        tx.clear(b"gold")
        return "spent"

    def fail_after_write(tx):
        tx.set(b"gold", tx.get(b"gold") or b"stolen")
        raise LookupError("no item")

    assert db.run(spend_gold) == "spent"
    with pytest.raises(LookupError, match="no item"):
        db.run(fail_after_write)
    assert db.snapshot().get(b"gold") is None


def test_snapshot_keeps_its_version(db):
    old_version = write_rows(db, {b"key": b"old"})
    snapshot = db.snapshot()
    new_version = write_rows(db, {b"key": b"new"})
    assert old_version <= snapshot.version < new_version
    assert snapshot.get(b"key") == b"old"
    assert db.snapshot(version=old_version).get(b"key") == b"old"
    assert db.snapshot(allow_stale=True).get(b"key") == b"new"
    with pytest.raises(tillerkv.FutureVersionError):
        db.snapshot(version=2**60)


def test_accepts_sizes_at_the_limits(db):
    rows = {b"%d" % index * 10_000: bytes(2**20 - 10_000) for index in range(10)}
    write_rows(db, rows)
    assert db.run(lambda tx: tx.get_range(b"", b"\xff", limit=10)) == sorted(rows.items())


@pytest.mark.parametrize(
    "write, error_class, message",
    [
        (lambda tx: tx.set(bytes(10_001), b""), tillerkv.TooLargeError, "10001 .* 10000"),
        (lambda tx: tx.set(b"key", bytes(2**20 + 1)), tillerkv.TooLargeError, "1048577 .* 1048576"),
        (lambda tx: [tx.set(b"k", bytes(2**20)) for _ in range(10)], tillerkv.TooLargeError, "10485760"),
        (lambda tx: tx.clear(b"\xffsystem"), tillerkv.InvalidArgumentError, "system key"),
        (lambda tx: tx.clear_range(b"b", b"a"), tillerkv.InvalidArgumentError, "inverted"),
        (lambda tx: tx.clear_range(b"a", b"\xff\x00"), tillerkv.InvalidArgumentError, "system keys"),
        (lambda tx: tx.set_versionstamped_key(bytes(8), 1, b""), tillerkv.InvalidArgumentError, "offset"),
    ],
)
def test_invalid_write_fails_the_transaction(db, write, error_class, message):
    tx = db.begin()
    tx.set(b"valid", b"")
    with pytest.raises(error_class, match=message) as raised:
        write(tx)
    assert not raised.value.is_retryable
    with pytest.raises(error_class):
        tx.commit()
    with pytest.raises(error_class):
        db.run(write)
    assert db.snapshot().get_range(b"", b"\xff") == []


@pytest.mark.parametrize(
    "call, error_class",
    [
        (lambda db: db.begin().get(b"\xff"), tillerkv.InvalidArgumentError),
        (lambda db: db.begin().get_range(b"b", b"a"), tillerkv.InvalidArgumentError),
        (lambda db: db.begin().commit(client_id=b"id"), tillerkv.InvalidArgumentError),
        (lambda db: db.begin().commit(client_id=b"", sequence=1), tillerkv.InvalidArgumentError),
        (lambda db: db.begin().commit(client_id=b"id", sequence=0), tillerkv.InvalidArgumentError),
        (lambda db: db.snapshot(version=0), tillerkv.InvalidArgumentError),
        (lambda db: db.get_outcome(b"id", 2**63), tillerkv.InvalidArgumentError),
        (lambda db: db.open_session(bytes(256)), tillerkv.TooLargeError),
        (lambda db: db.run(lambda tx: tx.commit()), tillerkv.InvalidArgumentError),
    ],
)
def test_rejects_invalid_argument(db, call, error_class):
    with pytest.raises(error_class):
        call(db)


def test_transaction_ends_at_its_commit(db):
    tx = db.begin()
    tx.add(b"count", 1)
    version = tx.commit()
    assert tx.commit() == version
    with pytest.raises(tillerkv.InvalidArgumentError):
        tx.set(b"key", b"")
    with pytest.raises(tillerkv.InvalidArgumentError):
        tx.commit(client_id=b"other", sequence=1)
    assert db.snapshot().get(b"count") == encode_integer(1)
