"""`tillerkv create-cluster-id`, and the separation of two clusters with one name."""

import json
import subprocess

import pytest
import tillerkv
from cluster_harness import BINARY, TIMEOUT, set_option
from local_cluster import wait_until
from test_identity import recreate_cluster, stop_servers, write_item


def run_binary(*arguments):
    return subprocess.run([BINARY, *arguments], capture_output=True, text=True, timeout=TIMEOUT)


@pytest.mark.parametrize("cluster_id", ["game", "game:", "game:12", "game:0000000000000000", ":5f1c9a7e3b2d4c68"])
@pytest.mark.parametrize("subcommand", ["node", "table", "init"])
def test_incomplete_id_is_refused_with_remedy(subcommand, cluster_id):
    result = run_binary(subcommand, "--cluster-id", cluster_id)
    assert result.returncode == 2 and "tillerkv create-cluster-id --data-dir" in result.stderr


def test_directory_without_log_has_no_id(tmp_path):
    result = run_binary("create-cluster-id", "--data-dir", tmp_path)
    assert result.returncode != 0 and result.stdout == "" and "--log-dir" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_running_servers_and_status_report_one_id(cluster):
    assert cluster.get_status()["cluster_id"] == cluster.cluster_id
    for table in cluster.tables:
        assert run_binary("create-cluster-id", "--data-dir", table.data_dir).stdout == cluster.cluster_id + "\n"


def test_client_accepts_name_or_id(cluster):
    for cluster_id in (cluster.cluster_id, cluster.cluster_id.split(":")[0]):
        with tillerkv.connect(cluster.addresses, cluster_id=cluster_id) as database:
            assert database.snapshot().get(b"item") is None
    with tillerkv.connect(cluster.addresses, cluster_id=cluster.create_other_cluster_id()) as database:
        with pytest.raises(tillerkv.WrongClusterError):
            database.snapshot()


@pytest.mark.parametrize("reuses_addresses", [True, False])
@pytest.mark.parametrize("reuses_id", [True, False])
def test_status_and_drain_skip_surviving_node_of_erased_cluster(cluster, reuses_id, reuses_addresses):
    write_item(cluster, b"earlier")
    cluster.database.close()
    survivor = cluster.nodes[0]
    servers = [server for server in cluster.servers if server is not survivor]
    stop_servers(servers)
    if not reuses_id:
        cluster.cluster_id = cluster.create_other_cluster_id()
    if not reuses_addresses:
        for table in cluster.tables:
            table.address = f"127.0.0.1:{cluster.free_ports.pop()}"
            set_option(table, "--listen", table.address)
    for server in servers:
        set_option(server, "--cluster-id", cluster.cluster_id)
        set_option(server, "--tables", ",".join(table.address for table in cluster.tables))
    recreate_cluster(cluster, servers)
    spare = cluster.add_server(cluster.tables[0], "spare")
    wait_until(lambda: "adding table server spare" in "".join(cluster.read_logs().values()), "the new server")

    def is_spare_listed():
        status = json.loads(cluster.run_command("status", "--json").stdout)
        assert status["cluster_id"] == cluster.cluster_id
        assert any(survivor.address in problem for problem in status["problems"])
        return spare.address in [table["address"] for table in status["tables"]]

    # The leader logs that line before it appends the topology.
    wait_until(is_spare_listed, "the topology with the new server")
    for _ in range(10):
        assert is_spare_listed()
    result = cluster.run_command("drain", "spare")
    assert result.returncode == 0, result.stderr
    wait_until(
        lambda: "table server spare is drained" in "".join(cluster.read_logs().values()), "the leader's log line"
    )
