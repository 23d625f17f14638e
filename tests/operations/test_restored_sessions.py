"""The outcomes of commits that sessions made after the backup from which the cluster is restored."""

import pytest
from test_backup import require_success

import tillerkv

# One client ID has a session in the backup, and the other has no row there.
CLIENT_IDS = [b"known", b"new"]


def commit_in_new_sessions(db):
    """Returns the client ID and sequence of one commit in each of several consecutive sessions."""
    commit_ids = []
    for client_id in CLIENT_IDS:
        session = db.open_session(client_id)
        for _ in range(3):
            session.run(lambda transaction: transaction.add(b"count", 1))
            session = db.open_session(client_id)
            commit_ids.append((client_id, session.last_committed_sequence))
    return commit_ids


def assert_not_committed(db, commit_ids):
    for client_id, sequence in commit_ids:
        assert not db.get_outcome(client_id, sequence).is_committed
        transaction = db.begin()
        transaction.add(b"count", 1)
        with pytest.raises(tillerkv.AbortedError):
            transaction.commit(client_id, sequence)


def test_commits_of_lost_clusters_are_not_committed(start_cluster, tmp_path):
    source = start_cluster()
    with tillerkv.connect(source.addresses) as db:
        db.open_session(b"known").close()
        require_success(source, "backup", tmp_path / "first")
        lost_ids = commit_in_new_sessions(db)

    # The same backup is restored twice, and then a backup of a restored cluster.
    for restored_name, next_name in [("first", "second"), ("first", "third"), ("second", "fourth")]:
        cluster = start_cluster()
        require_success(cluster, "restore", tmp_path / restored_name)
        with tillerkv.connect(cluster.addresses) as db:
            assert_not_committed(db, lost_ids)
            db.open_session(b"known").close()
            require_success(cluster, "backup", tmp_path / next_name)
            commit_ids = commit_in_new_sessions(db)
            assert not set(commit_ids) & set(lost_ids)
            assert_not_committed(db, lost_ids)
            lost_ids += commit_ids


def test_acknowledgement_of_other_restore_keeps_session_usable(start_cluster, tmp_path):
    require_success(start_cluster(), "backup", tmp_path / "backup")
    clusters = [start_cluster(), start_cluster()]
    commit_ids = []
    for cluster in clusters:
        require_success(cluster, "restore", tmp_path / "backup")
        with tillerkv.connect(cluster.addresses) as db:
            commit_ids.append(commit_in_new_sessions(db)[-1])

    # The sequence floors are random. The cluster with the lower one receives the other's sequence.
    own_id, foreign_id = sorted(commit_ids)
    with tillerkv.connect(clusters[commit_ids.index(own_id)].addresses) as db:
        session = db.open_session(own_id[0])
        assert not db.get_outcome(*foreign_id).is_committed
        db.acknowledge_outcomes(*foreign_id)
        session.run(lambda transaction: transaction.set(b"key", b"value"))
        assert db.snapshot().get(b"key") == b"value"
