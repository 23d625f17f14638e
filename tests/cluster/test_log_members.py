"""`tillerkv resize-log`, and power losses after which some table servers stay absent."""

import os
import re
import shutil
import subprocess

from cluster_harness import BINARY, TIMEOUT
from local_cluster import wait_until
from test_identity import start_servers, stop_servers
from test_membership import add_table


def count_log_members(cluster):
    return sum(table["log_role"] == "member" for table in cluster.get_status()["tables"])


def cut_power(cluster, absent_tables):
    stop_servers(cluster.servers)
    for table in cluster.tables:
        cluster.reset_marker(table)
    start_servers(server for server in cluster.servers if server not in absent_tables)


def test_log_grows_and_shrinks_under_load(cluster):
    cluster.wait_for_refusal("too few table servers", "resize-log", 5, "--timeout", 1)
    for name in ("fourth", "fifth"):
        add_table(cluster, name)
    with cluster.run_load():
        for member_count in (5, 3):
            result = cluster.run_command("resize-log", member_count)
            assert result.returncode == 0, result.stderr
            assert count_log_members(cluster) == member_count
            cluster.write_row()
    cluster.check_recovery()


def run_trust_command_of_status(cluster):
    def find_command():
        return re.search("`(tillerkv trust [^`]+)`", " ".join(cluster.get_status()["problems"]))

    command = wait_until(find_command, "the command")[1]
    subprocess.run(command, shell=True, check=True, timeout=TIMEOUT, env={**os.environ, "PATH": str(BINARY.parent)})


def test_cluster_resumes_once_only_one_other_server_is_absent(cluster):
    added_tables = [add_table(cluster, f"added-{index}") for index in range(5)]
    cluster.wait_until_healthy()
    cluster.write_row()
    cut_power(cluster, added_tables[:2])
    cluster.wait_for_problem("election:", "start 1 of added-0, added-1")
    start_servers(added_tables[:1])
    cluster.write_row()
    cluster.check_rows()


def test_command_in_status_resumes_cluster_without_log_member(cluster):
    cluster.write_row()
    cut_power(cluster, cluster.tables[:1])
    run_trust_command_of_status(cluster)
    cluster.write_row()
    cluster.check_rows()


def test_command_in_status_resumes_cluster_with_empty_log_member(cluster):
    cluster.write_row()
    cluster.tables[0].stop_process()
    shutil.rmtree(cluster.tables[0].data_dir)
    cut_power(cluster, [])
    cluster.wait_for_problem("election:", "has an empty or replaced disk")
    run_trust_command_of_status(cluster)
    cluster.check_recovery()
