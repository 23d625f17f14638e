import signal

import pytest

import tillerkv

# Nothing changes, so any timeout gives the same result.
EXPIRING_TIMEOUT = 0.2


def set_value(db, key, value):
    tx = db.begin()
    tx.set(key, value)
    return tx.commit()


@pytest.mark.parametrize(
    "old_value, write",
    [
        (None, lambda tx: tx.set(b"key", b"")),
        (b"old", lambda tx: tx.set(b"key", b"new")),
        (b"", lambda tx: tx.clear(b"key")),
        (b"old", lambda tx: tx.clear_range(b"a", b"z")),
        (b"old", lambda tx: tx.add(b"key", 1)),
    ],
)
@pytest.mark.parametrize("is_write_first", [False, True])
def test_reports_a_change_since_the_snapshot(db, old_value, write, is_write_first):
    if old_value is not None:
        set_value(db, b"key", old_value)
    snapshot = db.snapshot()
    tx = db.begin()
    write(tx)
    if is_write_first:
        tx.commit()
    watches = [snapshot.watch(b"key"), snapshot.watch_range(b"key", b"kez")]
    set_value(db, b"other", b"")
    version = tx.commit()
    assert all(watch.wait() >= version for watch in watches)


def test_ignores_equal_value_and_other_keys(db):
    set_value(db, b"key", b"value")
    snapshot = db.snapshot()
    watches = [snapshot.watch(b"key", EXPIRING_TIMEOUT), snapshot.watch_range(b"k", b"key\x00", EXPIRING_TIMEOUT)]
    for key in (b"key", b"key\x00", b"j"):
        set_value(db, key, b"value")
    for watch in watches:
        with pytest.raises(tillerkv.RequestTimeoutError) as raised:
            watch.wait()
        assert not raised.value.is_retryable


def test_mailbox_needs_no_polling(db, library):
    mailbox = library.get_prefix_range(b"mail/")

    def take_messages(tx):
        messages = [message for _, message in tx.get_range(*mailbox)]
        tx.clear_range(*mailbox)
        return messages, tx.watch_range(*mailbox)

    db.run(lambda tx: tx.append_row(b"mail/", b"first"))
    messages, watch = db.run(take_messages)
    tx = db.begin()
    tx.append_row(b"mail/", b"second")
    version = tx.commit()
    assert watch.wait() >= version
    assert messages + db.run(take_messages)[0] == [b"first", b"second"]


def test_watch_after_a_write_compares_with_that_write(db):
    tx = db.begin()
    tx.set(b"key", b"own")
    expiring_watch, watch = tx.watch(b"key", EXPIRING_TIMEOUT), tx.watch(b"key")
    tx.commit()
    with pytest.raises(tillerkv.RequestTimeoutError):
        expiring_watch.wait()
    version = set_value(db, b"key", b"other")
    assert watch.wait() >= version


def test_rejected_commit_cancels_a_watch_after_a_write(db):
    tx = db.begin()
    tx.set(b"key", tx.get(b"source") or b"")
    watch = tx.watch(b"key")
    set_value(db, b"source", b"new")
    with pytest.raises(tillerkv.ConflictError):
        tx.commit()
    with pytest.raises(tillerkv.WatchCancelledError):
        watch.wait()


def test_cancel_and_close_end_a_watch(db):
    snapshot = db.snapshot()
    cancelled_watch, watch = snapshot.watch(b"key"), snapshot.watch(b"key")
    cancelled_watch.cancel()
    with pytest.raises(tillerkv.WatchCancelledError):
        cancelled_watch.wait()
    db.close()
    with pytest.raises(tillerkv.ClosedError):
        watch.wait()


@pytest.mark.parametrize("bounds", [(b"a", b"a"), (b"b", b"a"), (b"\xff", b"\xff\xff")])
def test_rejects_invalid_range(db, bounds):
    with pytest.raises(tillerkv.InvalidArgumentError):
        db.snapshot().watch_range(*bounds).wait()


@pytest.mark.parametrize("prefix, end", [(b"a/", b"a0"), (b"a\xff\xff", b"b"), (b"", b"\xff")])
def test_prefix_range(library, prefix, end):
    assert library.get_prefix_range(prefix) == (prefix, end)


def test_survives_the_loss_of_the_leader_and_a_table_server(connect, disposable_cluster):
    connect(disposable_cluster.addresses).snapshot()
    leader_address = disposable_cluster.get_leader_address()
    db = connect(f"{leader_address},{disposable_cluster.addresses}")
    watch = db.snapshot().watch(b"key", timeout=120)
    disposable_cluster.send_signal([leader_address, disposable_cluster.get_table_addresses()[0]], signal.SIGKILL)
    version = set_value(connect(disposable_cluster.addresses), b"key", b"new")
    assert watch.wait() >= version


def test_read_only_certificate_may_watch_and_not_write(connect, tls_cluster, client_id):
    reader = connect(tls_cluster.node_addresses[0], tls_directory=str(tls_cluster.tls_directory / "read-only"))
    writer = connect(tls_cluster.node_addresses[1], tls_directory=str(tls_cluster.tls_directory / "read-write"))
    watch = reader.snapshot().watch(client_id)
    with pytest.raises(tillerkv.PermissionDeniedError):
        set_value(reader, client_id, b"")
    version = set_value(writer, client_id, b"")
    assert watch.wait() >= version
