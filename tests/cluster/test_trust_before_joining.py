"""A log member with an empty disk restarts while another is dead, and its `--tables` names no running log member."""

import shutil

import pytest
from cluster_harness import set_option
from local_cluster import wait_until
from test_membership import add_table


def restart_with_seed(table, seed):
    table.stop_process()
    set_option(table, "--tables", seed.address)
    table.start_if_stopped()


@pytest.mark.parametrize("is_seed_running", [True, False])
def test_successful_trust_restores_quorum(cluster, is_seed_running):
    intact_table, dead_table, empty_table = cluster.tables
    spare_table = add_table(cluster, "spare")
    cluster.write_row()
    dead_table.stop_process()
    empty_table.stop_process()
    shutil.rmtree(empty_table.data_dir)
    # The notice of a held lease would suffice for joining.
    for node in cluster.nodes:
        node.stop_process()
    restart_with_seed(intact_table, spare_table)
    for node in cluster.nodes:
        node.start_if_stopped()
    cluster.wait_for_problem("no quorum", "needs 1 more")
    set_option(empty_table, "--tables", (spare_table if is_seed_running else dead_table).address)
    empty_table.start_if_stopped()
    cluster.wait_for_problem(f"tillerkv trust {empty_table.address}")

    wait_until(lambda: cluster.trust_table(empty_table, "--accept-risk").returncode == 0, "successful trust")
    cluster.write_row()
    cluster.check_rows()
