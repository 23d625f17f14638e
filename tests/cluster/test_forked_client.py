"""The `Database` of a forked child keeps what its parent has learned about the cluster."""

import multiprocessing
import shutil
import subprocess

import pytest
import tillerkv
from cluster_harness import BINARY, TIMEOUT
from local_cluster import wait_until
from test_identity import read_item, start_servers, stop_servers


def run_in_child(function):
    process = multiprocessing.get_context("fork").Process(target=function)
    process.start()
    process.join(3 * TIMEOUT)
    process.kill()
    assert process.exitcode == 0


def write_item(database, value):
    database.run(lambda tx: tx.set(b"item", value), timeout=TIMEOUT)


def test_child_uses_the_nodes_that_its_parent_discovered(cluster):
    def read_without_first_node():
        """A node that has just started may not know the others yet."""
        cluster.nodes[0].start_if_stopped()
        write_item(database, b"first")
        cluster.nodes[0].stop_process()
        try:
            return database.snapshot(timeout=5).get(b"item")
        except tillerkv.Error:
            return None

    with tillerkv.connect(cluster.nodes[0].address) as database:
        wait_until(read_without_first_node, "the discovery of the other nodes")
        run_in_child(lambda: write_item(database, b"child"))
    assert read_item(cluster) == b"child"


def test_descendants_refuse_a_recreated_cluster(cluster):
    def expect_refusal():
        with pytest.raises(tillerkv.WrongClusterError):
            cluster.database.snapshot(timeout=TIMEOUT)

    def expect_refusal_in_two_generations():
        expect_refusal()
        run_in_child(expect_refusal)

    write_item(cluster.database, b"parent")
    stop_servers(cluster.servers)
    for table in cluster.tables:
        shutil.rmtree(table.data_dir)
    start_servers(cluster.servers)
    addresses = ",".join(table.address for table in cluster.tables)
    command = [BINARY, "init", "--cluster-id", cluster.cluster_id, "--tables", addresses]
    subprocess.run(command, check=True, capture_output=True, timeout=TIMEOUT)
    assert read_item(cluster) is None
    run_in_child(expect_refusal_in_two_generations)
