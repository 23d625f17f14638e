"""Owner leases in a cluster that is restored from a backup."""

from test_backup import require_success

import tillerkv


def test_restore_ends_leases_and_keeps_their_sessions_and_all_outcomes(start_cluster, tmp_path):
    source = start_cluster()
    with tillerkv.connect(source.addresses) as db:
        lease = db.open_lease(b"engine", ttl=600, value=b"address")
        db.open_lease(b"idle", ttl=600)
        # A session moves these outcomes to rows of their own, whose keys start with the length of the client ID.
        client_ids = [b"a" * length for length in range(1, 256)]
        for client_id in client_ids:
            transaction = db.begin()
            transaction.set(client_id, b"")
            transaction.commit(client_id, 1)
        sessions = dict(db.open_sessions(dict.fromkeys(client_ids, ()), lease=lease))
        require_success(source, "backup", tmp_path / "backup")
        lost_id = db.open_lease(b"lost").id

    cluster = start_cluster()
    require_success(cluster, "restore", tmp_path / "backup")
    with tillerkv.connect(cluster.addresses) as db:
        changes = db.watch_leases(30)
        assert db.list_leases() == [next(changes)] == [(lease.id, b"engine", b"address", False)]
        assert db.list_sessions(lease.id) == sorted(sessions)
        assert all(db.get_outcome(client_id, 1).is_committed for client_id in client_ids)
        successor = db.open_lease(b"engine", ttl=600)
        assert next(changes).id == successor.id > lost_id
        sessions = dict(db.open_sessions(dict.fromkeys(client_ids, ()), lease=successor))
        assert [record.id for record in db.list_leases()] == [successor.id]
        assert db.list_sessions(successor.id) == sorted(sessions)
