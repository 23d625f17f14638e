"""The cluster that a backup was taken from receives the acknowledgement of a restored cluster's sequence."""

import tillerkv
from cluster_harness import start_fault_cluster


def commit_in_session(database):
    transaction = database.open_session(b"actor").begin()
    transaction.set(b"key", b"old")
    transaction.commit()
    return transaction.commit_id


def commit_after_acknowledgement(cluster, is_foreign):
    commit_id = commit_in_session(cluster.database)
    backup_path = cluster.directory / "backup"
    cluster.run_command("backup", backup_path).check_returncode()
    restored_directory = cluster.directory / "restored"
    restored_directory.mkdir()
    with start_fault_cluster(restored_directory) as restored_cluster:
        restored_cluster.run_command("restore", backup_path).check_returncode()
        with tillerkv.connect(restored_cluster.addresses) as database:
            foreign_commit_id = commit_in_session(database)
    session = cluster.database.open_session(b"actor")
    cluster.database.acknowledge_outcomes(*(foreign_commit_id if is_foreign else commit_id))
    session.run(lambda transaction: transaction.set(b"key", b"new"))
    return cluster.database.snapshot().get(b"key")


def test_acknowledgement_of_restored_cluster_keeps_original_session_usable(cluster):
    assert commit_after_acknowledgement(cluster, is_foreign=True) == b"new"
