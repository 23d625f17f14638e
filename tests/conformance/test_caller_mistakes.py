"""A mistake fails the call and the transaction. tests/python and tests/nodejs cover those of a single language."""

import pytest

import tillerkv

INVALID_CALLS = [
    lambda tx: tx.get(b"\xff"),
    lambda tx: tx.get_many([b"valid", b"\xff"]),
    lambda tx: tx.get_range(b"b", b"a"),
    lambda tx: tx.watch(b"\xff").wait(),
    lambda tx: tx.watch_range(b"a", b"a").wait(),
    lambda tx: tx.commit(client_id=b"id"),
    lambda tx: tx.commit(client_id=b"id", sequence=0),
]


@pytest.mark.parametrize("call", INVALID_CALLS)
def test_caught_invalid_call_fails_the_transaction(db, call):
    def write_and_catch(tx):
        tx.set(b"debit", b"")
        with pytest.raises(tillerkv.InvalidArgumentError):
            call(tx)

    tx = db.begin()
    write_and_catch(tx)
    with pytest.raises(tillerkv.InvalidArgumentError):
        tx.commit()
    with pytest.raises(tillerkv.InvalidArgumentError):
        db.run(write_and_catch)
    assert db.snapshot().get(b"debit") is None


def test_caught_commit_inside_run_fails_the_run(db, client_id):
    def commit_under_own_id(tx):
        tx.add(b"payment", 1)
        with pytest.raises(tillerkv.InvalidArgumentError):
            tx.commit(client_id=client_id, sequence=1)

    with pytest.raises(tillerkv.InvalidArgumentError, match="inside run"):
        db.run(commit_under_own_id)
    assert db.snapshot().get(b"payment") is None


def test_invalid_call_after_the_commit_leaves_its_result(db):
    tx = db.begin()
    tx.add(b"count", 1)
    version = tx.commit()
    with pytest.raises(tillerkv.InvalidArgumentError):
        tx.get(b"\xff")
    assert tx.commit() == version


def test_begin_sees_commits_acknowledged_on_other_nodes(connect, shared_cluster):
    databases = [connect(address) for address in shared_cluster.node_addresses]
    for index in range(150):
        tx = databases[index % 3].begin()
        tx.set(b"fresh", b"%d" % index)
        tx.commit()
        assert databases[(index + 1) % 3].begin().get(b"fresh") == b"%d" % index


def test_only_a_stale_begin_reads_without_a_leader(connect, disposable_cluster):
    db = connect(disposable_cluster.addresses)
    db.run(lambda tx: tx.set(b"key", b"value"))
    table_addresses = disposable_cluster.get_table_addresses()
    # This commit cannot succeed without the first replica, which then has the key.
    with disposable_cluster.pause_servers(table_addresses[1:2]):
        db.run(lambda tx: tx.set(b"key", b"value"))
    with disposable_cluster.pause_servers(table_addresses[1:]):
        assert db.begin(allow_stale=True).get(b"key") == b"value"
        with pytest.raises(tillerkv.Error) as raised:
            db.begin(timeout=0.3).get(b"key")
        assert raised.value.is_retryable
