"""Operator procedures after which a name no longer identifies a disk, a cluster or a history (invariant I5a)."""

import shutil
import signal
import subprocess

import pytest
import tillerkv
from cluster_harness import BINARY, TIMEOUT, get_option, set_option
from local_cluster import wait_until


def stop_servers(servers):
    for server in servers:
        if server.is_running():
            server.stop_process()


def start_servers(servers):
    for server in servers:
        server.start_if_stopped()


def read_item(cluster, timeout=TIMEOUT):
    """Uses a client that has seen nothing before."""
    with tillerkv.connect(cluster.addresses) as database, database.snapshot(timeout=timeout) as snapshot:
        return snapshot.get(b"item")


def write_item(cluster, value):
    with tillerkv.connect(cluster.addresses) as database:
        database.run(lambda tx: tx.set(b"item", value), timeout=TIMEOUT)


@pytest.mark.parametrize("is_copy", [False, True], ids=["empty", "copy"])
def test_replaced_disk_forms_no_quorum(cluster, is_copy):
    original, second, third = cluster.tables
    cluster.database.close()
    original.pause_process()
    # It shares the marker directory with the original.
    replacement = cluster.create_server(original, "replacement")
    set_option(replacement, "--name", get_option(original, "--name"))
    cluster.servers.append(replacement)
    try:
        if is_copy:
            shutil.copytree(original.data_dir, replacement.data_dir)
        replacement.start_if_stopped()
        wait_until(lambda: "log replica is verified" in replacement.log_path.read_text(), "verification")
        third.stop_process()
        write_item(cluster, b"confirmed")
        stop_servers([*cluster.nodes, replacement, second])
    finally:
        original.send_signal(signal.SIGCONT)
    start_servers([third, *cluster.nodes])

    with pytest.raises(tillerkv.NoLeaderError):
        read_item(cluster, timeout=3)
    second.start_if_stopped()
    assert read_item(cluster) == b"confirmed"


def test_marker_verifies_no_copy_at_path_of_original(cluster):
    original = cluster.tables[0]
    original.pause_process()
    replacement = cluster.create_server(original, "replacement")
    for option in ("--name", "--data-dir"):
        set_option(replacement, option, get_option(original, option))
    cluster.servers.append(replacement)
    try:
        shutil.copytree(shutil.move(original.data_dir, f"{original.data_dir}-moved"), original.data_dir)
        replacement.start_if_stopped()
        wait_until(lambda: "is_old_disk=" in replacement.log_path.read_text(), "the recovery of the log")
    finally:
        original.stop_process()
    assert "is_verified=false" in replacement.log_path.read_text()


def recreate_cluster(cluster, started_servers):
    for table in cluster.tables:
        shutil.rmtree(table.data_dir)
    start_servers(started_servers)
    addresses = ",".join(table.address for table in cluster.tables)
    command = [BINARY, "init", "--cluster-id", cluster.cluster_id, "--tables", addresses]
    subprocess.run(command, check=True, capture_output=True, timeout=TIMEOUT)


def test_open_transaction_does_not_commit_in_recreated_cluster(cluster):
    write_item(cluster, b"earlier")
    transaction = cluster.database.begin(timeout=TIMEOUT)
    transaction.set(b"item", transaction.get(b"item") + b" transaction")
    stop_servers(cluster.servers)
    recreate_cluster(cluster, cluster.servers)
    for _ in range(20):
        with tillerkv.connect(cluster.addresses) as database:
            database.run(lambda tx: tx.set(b"other", b""), timeout=TIMEOUT)

    with pytest.raises((tillerkv.WrongClusterError, tillerkv.UnknownOutcomeError), match="created again"):
        transaction.commit()
    assert read_item(cluster) is None


def test_new_client_skips_surviving_node_of_recreated_cluster(cluster):
    def is_refused():
        with tillerkv.connect(survivor.address) as database:
            with pytest.raises(tillerkv.Error) as raised:
                database.begin(timeout=1).get(b"item")
        return "restart that node" in str(raised.value)

    survivor = cluster.nodes[0]
    with tillerkv.connect(survivor.address) as database:
        database.run(lambda tx: tx.set(b"item", b"earlier"), timeout=TIMEOUT)
    stop_servers(server for server in cluster.servers if server is not survivor)
    recreate_cluster(cluster, cluster.tables)
    wait_until(is_refused, "the refusal of the surviving node")
    start_servers(cluster.nodes)

    assert cluster.addresses.startswith(survivor.address)
    assert read_item(cluster) is None
    write_item(cluster, b"later")
    assert read_item(cluster) == b"later"


def restore_earlier_membership(cluster):
    """Moves the log to two new servers, commits, and starts only old copies of the first three. Returns the two."""
    originals = list(cluster.tables)
    write_item(cluster, b"old")
    cluster.database.close()
    stop_servers(originals)
    for table in originals:
        shutil.copytree(table.data_dir, f"{table.data_dir}-copy")
    start_servers(originals)
    added_tables = [cluster.add_server(originals[0], name) for name in ("fourth", "fifth")]
    for old_table, new_table in zip(originals, added_tables):
        wait_until(lambda: cluster.get_table_status(new_table), "the new server")
        result = cluster.run_command("replace-log", get_option(old_table, "--name"), get_option(new_table, "--name"))
        assert result.returncode == 0, result.stdout + result.stderr
    write_item(cluster, b"confirmed")
    stop_servers(cluster.servers)
    for table in cluster.tables:
        cluster.reset_marker(table)
    for table in originals:
        shutil.rmtree(table.data_dir)
        shutil.move(f"{table.data_dir}-copy", table.data_dir)
    start_servers([*originals, *cluster.nodes])
    return added_tables


def test_old_copies_do_not_serve_beside_current_members(cluster):
    start_servers(restore_earlier_membership(cluster))
    assert read_item(cluster) == b"confirmed"


def test_fork_stops_service_until_operator_keeps_one_history(cluster):
    current_members = restore_earlier_membership(cluster)
    write_item(cluster, b"forked")
    start_servers(current_members)
    servers = [*cluster.nodes, *current_members]
    wait_until(lambda: all("has forked" in server.log_path.read_text() for server in servers), "the fork report")
    with pytest.raises(tillerkv.WrongClusterError, match="has forked"):
        read_item(cluster)

    # The procedure in docs/operations.md.
    for table in current_members:
        assert cluster.trust_table(table, "--accept-risk").returncode == 0
    stop_servers(cluster.servers)
    for table in cluster.tables:
        if table not in current_members:
            shutil.rmtree(table.data_dir)
    start_servers(cluster.servers)
    assert read_item(cluster) == b"confirmed"
