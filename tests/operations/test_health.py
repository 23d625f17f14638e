"""`status`, `wait`, readiness and the metrics agree, and call nothing healthy that is not known to be."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
import tillerkv
from local_cluster import ELECTION_TIMEOUT, wait_until
from monitoring_support import get_metrics, send_request, wait_for_readiness
from process_support import BINARY, run_binary

MEBIBYTE = 1 << 20


def run_command(cluster, *arguments):
    return subprocess.run(cluster.build_command(*arguments), capture_output=True, text=True, timeout=400)


def get_table_status(cluster, table):
    return next(entry for entry in cluster.get_status()["tables"] if entry["name"] == table.get_option("--name"))


def write_row(cluster, key=b"key", value=b"value"):
    with tillerkv.connect(cluster.addresses) as db:
        db.run(lambda transaction: transaction.set(key, value), timeout=60)


def replace_disk(table):
    table.stop_process()
    shutil.rmtree(table.data_dir)
    table.start_if_stopped()


def wait_for_problem(cluster, text):
    wait_until(lambda: any(text in problem for problem in cluster.get_status()["problems"]), f"problem {text!r}")


def check_problem_is_reported(cluster, server, kind, text):
    wait_until(lambda: text in wait_for_readiness(server, 503), f"readiness problem {text!r}")
    wait_until(lambda: get_metrics(server).get(f'tillerkv_health_problems{{kind="{kind}"}}'), f"metric {kind}")
    wait_for_problem(cluster, text)
    assert not cluster.get_status()["is_healthy"]
    result = run_command(cluster, "wait", "--timeout", 0.1)
    assert result.returncode == 4 and text in result.stderr


@contextlib.contextmanager
def run_extra_table(cluster, name, index):
    """Runs a table server on an empty directory, at ports that follow the cluster's."""
    port = max(int(server.metrics_address.split(":")[1]) for server in cluster.servers) + 1 + 2 * index
    table = cluster.tables[0].create_copy(f"extra-{index}", f"127.0.0.1:{port}", cluster.directory)
    table.metrics_address = f"127.0.0.1:{port + 1}"
    for option, value in (("--name", name), ("--metrics-listen", table.metrics_address)):
        table.argv[table.argv.index(option) + 1] = value
    table.start_if_stopped()
    try:
        yield table
    finally:
        table.stop_process()


@pytest.mark.parametrize("gate", ["wait", "readiness"])
def test_replacing_three_disks_in_turn_keeps_every_row(start_cluster, gate):
    table_options = ("--write-buffer-mib=4", "--copy-mib-per-second=2", "--log-retention-mib=1")
    table_options += ("--version-retention=1",)
    cluster = start_cluster("--metrics", *(f"--table-arg={option}" for option in table_options))
    rows = {b"row/%02d" % index: os.urandom(MEBIBYTE // 4) for index in range(24)}
    with tillerkv.connect(cluster.addresses) as db:
        for key, value in rows.items():
            db.run(lambda transaction: transaction.set(key, value))

        # The rows must leave the log, so that an empty disk can get them only by a slow copy.
        def write_and_check_trimming():
            for _ in range(8):
                db.run(lambda transaction: transaction.set(b"padding", bytes(MEBIBYTE)), timeout=60)
            return min(list_indexes("base_index")) > last_index

        def list_indexes(field):
            return [table.get(field, 0) for table in cluster.get_status()["tables"]] or [0]

        last_index = max(wait_until(lambda: all(indexes := list_indexes("last_index")) and indexes, "a status"))
        wait_until(write_and_check_trimming, "a trimmed log")

        # A copy would include each retained version of the padding, and their number has no bound.
        def write_and_check_expiry():
            db.run(lambda transaction: transaction.set(b"clock", b""), timeout=60)
            horizons = [get_metrics(table)["tillerkv_shard_horizon_version"] for table in cluster.tables]
            return min(horizons) >= padding_version

        padding_version = db.begin().commit(timeout=60)
        wait_until(write_and_check_expiry, "the expiry of the padding's earlier versions")
        for table in cluster.tables:
            replace_disk(table)
            if gate == "wait":
                assert run_command(cluster, "wait", "--timeout", 60).returncode == 0
            else:
                wait_for_readiness(table, 200)
        # What the gate accepted must be durable too.
        for table in cluster.tables:
            table.stop_process()
        for table in cluster.tables:
            table.start_if_stopped()
        with db.snapshot(timeout=60) as snapshot:
            assert all(snapshot.get(key) == value for key, value in rows.items())
    assert all("copying the rows that differ" in table.log_path.read_text() for table in cluster.tables)


def test_empty_disk_is_unready_while_nodes_are_stopped(start_cluster):
    cluster = start_cluster("--metrics")
    write_row(cluster)
    for node in cluster.nodes:
        node.stop_process()
    replace_disk(cluster.tables[0])
    # Its rows catch up without a leader, but its log does not.
    wait_until(lambda: wait_for_readiness(cluster.tables[0], 503).count("\n") == 1, "a single problem")
    wait_until(lambda: "is unverified" in wait_for_readiness(cluster.tables[0], 503), "the unverified log")
    cluster.nodes[0].start_if_stopped()
    wait_for_readiness(cluster.tables[0], 200)


def test_unreadable_shard_makes_every_server_unready(start_cluster):
    cluster = start_cluster("--metrics")
    write_row(cluster)
    for table in cluster.tables:
        table.stop_process()
    # A file instead of a directory makes the row store fail while the log still works.
    for table in cluster.tables:
        shutil.rmtree(Path(table.data_dir, "rows"))
        Path(table.data_dir, "rows").touch()
        table.start_if_stopped()
    cluster.wait_for_leader()
    for server in cluster.servers:
        wait_until(lambda: "no readable replica" in wait_for_readiness(server, 503), "the unreadable shard")
        assert get_metrics(server)["tillerkv_health_tolerated_shard_failures"] == -1
        assert send_request(server.metrics_address, "/health/live")[0] == 200
    check_problem_is_reported(cluster, cluster.nodes[0], "unreadable_shard", "no readable replica")


def test_server_that_stopped_applying_is_reported(start_cluster):
    cluster = start_cluster("--metrics")
    table = cluster.tables[0]
    write_row(cluster)
    table.stop_process()
    # Opening a FIFO blocks the thread that applies records, without any error.
    path = Path(table.data_dir, "rows/newest/CURRENT")
    path.unlink()
    os.mkfifo(path)
    table.start_if_stopped()
    check_problem_is_reported(cluster, table, "lagging", "table-0 serves no current reads")
    assert get_table_status(cluster, table)["state"] == "lagging"
    assert cluster.get_status()["tolerated_failures"]["shard_replicas"] == 1
    wait_for_readiness(cluster.tables[1], 200)


def test_two_processes_with_one_name_are_reported(start_cluster):
    cluster = start_cluster("--metrics")
    with run_extra_table(cluster, "table-1", 0) as duplicate:
        for server in (duplicate, cluster.tables[1]):
            check_problem_is_reported(cluster, server, "duplicate", "table-1 runs more than once")
    assert run_command(cluster, "wait", "--timeout", 60).returncode == 0


def test_cluster_that_grows_from_one_server_tolerates_its_loss(start_cluster):
    cluster = start_cluster("--metrics", "--tables", 1)
    write_row(cluster)
    with run_extra_table(cluster, "second", 0), run_extra_table(cluster, "third", 1):
        wait_until(lambda: len(cluster.get_status()["tables"]) == 3, "both new servers")
        assert run_command(cluster, "wait", "--timeout", 60).returncode == 0
        assert cluster.wait_for_leader()["tolerated_failures"] == {
            "nodes": 2,
            "log_replicas": 1,
            "shard_replicas": 2,
        }
        cluster.tables[0].stop_process()
        write_row(cluster, b"other")
        assert json.loads(run_command(cluster, "get", "key").stdout)["value"] == "value"


def test_single_log_replica_chosen_among_three_servers_is_kept(start_cluster):
    cluster = start_cluster("--metrics", "--log-replicas", 1)
    write_row(cluster)
    with run_extra_table(cluster, "fourth", 0):
        wait_until(lambda: len(cluster.get_status()["tables"]) == 4, "the new server")
        assert run_command(cluster, "wait", "--timeout", 60).returncode == 0
        assert cluster.wait_for_leader()["tolerated_failures"] == {
            "nodes": 2,
            "log_replicas": 0,
            "shard_replicas": 2,
        }


def test_leader_at_connection_limit_is_no_problem(start_cluster):
    cluster = start_cluster("--node-arg=--max-connections=2")
    leader = cluster.wait_until_healthy()["leader"]
    with tillerkv.connect(leader["address"]) as first, tillerkv.connect(leader["address"]) as second:
        for db in (first, second):
            db.run(lambda transaction: transaction.add(b"counter", 1))
        assert cluster.wait_until_healthy()["leader"]
        assert "limit" not in run_command(cluster, "drain", "table-0", "--timeout", 1).stderr


def test_standby_regains_conflict_history_after_failover(start_cluster):
    cluster = start_cluster("--node-arg=--conflict-retention=2")
    cluster.wait_until_healthy()
    write_row(cluster)
    for node in cluster.nodes:
        node.stop_process()
        write_row(cluster)
        node.start_if_stopped()
        assert run_command(cluster, "wait", "--timeout", 60).returncode == 0


def test_caller_without_admin_role_learns_only_that_state_is_unknown(start_cluster):
    cluster = start_cluster("--tls")
    cluster.wait_until_healthy()
    options = ["--addresses", cluster.addresses, "--tls-dir", cluster.directory / "tls/read-write", "--json"]

    def find_status_outside_election():
        status = json.loads(run_binary("status", *options, "--timeout", 10).stdout)
        return status["leader"] and not any("leader" in problem for problem in status["problems"]) and status

    status = wait_until(find_status_outside_election, "an election", ELECTION_TIMEOUT)
    assert status["leader"] and not status["is_healthy"]
    assert len(status["problems"]) == 1 and "unknown without the admin role" in status["problems"][0]
    assert status["tolerated_failures"] == {"nodes": 2, "log_replicas": None, "shard_replicas": None}
    assert {table["state"] for table in status["tables"]} == {"unknown"}
    assert json.loads(run_binary("wait", *options).stdout)["error"]["code"] == "permission_denied"


def test_standbys_with_full_output_pipe_elect_leader_and_shut_down(start_cluster):
    cluster = start_cluster()
    status = cluster.wait_until_healthy()
    standbys = cluster.find_nodes(status, "standby")
    read_end, write_end = os.pipe()
    try:
        os.set_blocking(write_end, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(write_end, bytes(4096))
        os.set_blocking(write_end, True)
        for node in standbys:
            node.stop_process()
            node.child = subprocess.Popen([BINARY, *node.argv[1:], "--verbose"], stdout=write_end, stderr=write_end)
            node.pid = node.child.pid
        cluster.wait_until_healthy()
        next(node for node in cluster.nodes if node not in standbys).stop_process()
        write_row(cluster)
        standbys[0].stop_process(signal.SIGTERM)
        assert standbys[0].child.returncode == 0
    finally:
        os.close(read_end)
        os.close(write_end)


def count_connections(source, target):
    inodes = set()
    for path in Path(f"/proc/{source.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            inodes.add(os.readlink(path))
    port = f":{int(target.address.split(':')[1]):04X}"
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    # While other sockets open and close, one read of that file can repeat or omit a line.
    return len(inodes & {f"socket:[{fields[9]}]" for fields in sockets if fields[2].endswith(port)})


def test_servers_without_log_take_their_health_from_log_members(start_cluster):
    cluster = start_cluster("--metrics", "--tables", 5)
    write_row(cluster)
    first, second = cluster.tables[3:]
    for server in cluster.servers:
        wait_for_readiness(server, 200)
    # One connection leads to each server of --tables, and the queries need two more.
    wait_until(lambda: count_connections(cluster.tables[0], second) >= 3, "the queries of a log member")
    wait_until(lambda: count_connections(first, second) == 1, "the end of the queries between servers without a log")
    second.stop_process()
    for server in (first, cluster.nodes[0]):
        wait_until(lambda: get_metrics(server)['tillerkv_health_problems{kind="unreachable"}'] == 1, "the metric")
    shutil.rmtree(Path(second.data_dir, "rows"))
    Path(second.data_dir, "rows").touch()
    second.start_if_stopped()
    check_problem_is_reported(cluster, second, "failing", "table-4 cannot apply records")
