"""Servers that join and leave under load."""

import shutil
import signal
import subprocess

import tillerkv
from cluster_harness import TIMEOUT, enable_fault, get_option
from local_cluster import wait_until


def add_table(cluster, name):
    table = cluster.add_server(cluster.tables[0], name)
    wait_until(lambda: cluster.get_table_status(table).get("applied_version"), f"addition of {name}")
    return table


def test_log_replica_is_replaced_at_new_address(cluster):
    old_table, other_table, _ = cluster.tables
    with cluster.run_load():
        old_table.stop_process()
        shutil.rmtree(old_table.data_dir)
        new_table = add_table(cluster, "replacement")
        process = cluster.run_command("replace-log", get_option(old_table, "--name"), "replacement")
        assert process.returncode == 0, process.stderr
        assert cluster.get_table_status(old_table)["log_role"] == "none"
        assert cluster.get_table_status(new_table)["log_role"] == "member"
        # Every quorum now includes the new member.
        other_table.stop_process()
        cluster.wait_for_commits()
        cluster.get_leader().stop_process()
        cluster.write_row()
    cluster.check_rows()


def test_drain_is_refused_until_another_server_can_take_over(cluster):
    old_table, other_table, _ = cluster.tables
    old_name = get_option(old_table, "--name")
    cluster.write_mebibytes(5)
    with cluster.run_load():
        process = cluster.run_command("drain", old_name)
        assert process.returncode == 2 and "add a server first" in process.stdout + process.stderr
        process = cluster.run_command("drain", "absent")
        assert process.returncode == 2 and "absent" in process.stdout + process.stderr

        new_table = add_table(cluster, "addition")
        other_table.stop_process()
        cluster.wait_for_problem("is unreachable")
        cluster.wait_for_refusal("working table servers", "drain", old_name, "--no-wait")
        other_table.start_if_stopped()
        cluster.wait_until_healthy()

        # The drain cannot complete while the log's only possible new member cannot sync.
        with (
            enable_fault([cluster.load_shim(new_table)], "log-sync-stall"),
            subprocess.Popen(cluster.build_command("drain", old_name), stdout=subprocess.PIPE, text=True) as drain,
        ):
            wait_until(lambda: cluster.get_table_status(old_table)["state"] == "draining", "the start of the drain")
            fields = ("incoming_shard_count", "shard_count")
            wait_until(lambda: any(map(cluster.get_table_status(new_table).get, fields)), "the start of a move")
            assert cluster.run_command("drain", old_name, "--cancel").returncode == 0
            assert "was canceled" in drain.communicate(timeout=TIMEOUT)[0] and drain.returncode == 3
        assert cluster.get_table_status(old_table)["state"] == "serving"
        cluster.wait_until_healthy()

        process = cluster.run_command("drain", old_name)
        assert process.returncode == 0, process.stderr
        old_table.stop_process(signal.SIGTERM)
        cluster.servers.remove(old_table)
    assert cluster.get_table_status(new_table)["log_role"] == "member"
    cluster.check_recovery()
    cluster.check_replica_rows(new_table)


def test_client_with_one_address_follows_joining_and_leaving_nodes(cluster):
    old_nodes = list(cluster.nodes)
    with tillerkv.connect(old_nodes[0].address) as database, cluster.run_load():
        database.run(lambda tx: tx.add(b"count", 1), timeout=TIMEOUT)
        new_nodes = [cluster.add_server(old_nodes[0], f"new-node-{index}") for index in range(2)]
        wait_until(lambda: [node["is_reachable"] for node in cluster.get_status()["nodes"]] == [True] * 5, "5 nodes")
        for node in old_nodes:
            cluster.wait_for_commits()
            node.stop_process(signal.SIGTERM)
            database.run(lambda tx: tx.add(b"count", 1), timeout=TIMEOUT)
        assert database.run(lambda tx: tx.get(b"count")) == (4).to_bytes(8, "little")
        assert cluster.get_leader() in new_nodes
    cluster.check_rows()
