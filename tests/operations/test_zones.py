"""Zones and maintenance, through the commands that an operator runs."""

import json
import os
import shutil
import signal

import pytest
import tillerkv
from local_cluster import wait_until
from monitoring_support import get_metrics, wait_for_readiness
from test_health import run_command, write_row

KEYS = [b"row/%04d" % index for index in range(2000)]
FAST_MOVES = ("--table-arg=--version-retention=1", "--table-arg=--write-buffer-mib=4")


def run_successfully(cluster, *arguments):
    result = run_command(cluster, *arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def load_rows(cluster):
    """Returns the rows, once their shards have spread over all table servers."""
    rows = {key: os.urandom(30_000) for key in KEYS}
    with tillerkv.connect(cluster.addresses) as db:
        for offset in range(50):
            db.run(lambda transaction: [transaction.set(key, rows[key]) for key in KEYS[offset::50]])

    def has_spread():
        shards = run_successfully(cluster, "shards")
        names = {name for shard in shards for name in shard["replicas"]}
        return len(names) == len(cluster.tables) and not any(shard["incoming"] for shard in shards)

    wait_until(lambda: all(has_spread() for _ in range(20)), "the end of the moves", timeout=120)
    return rows


def read_rows(cluster, keys):
    with tillerkv.connect(cluster.addresses) as db, db.snapshot() as snapshot:
        return {key: snapshot.get(key) for key in keys}


def test_erasing_each_zone_in_turn_loses_nothing(start_cluster):
    cluster = start_cluster("--zones", 3, "--tables", 6, *FAST_MOVES)
    processes = json.loads((cluster.directory / "processes.json").read_text())
    status = cluster.get_status()
    zones = {server["address"]: server["zone"] for server in status["nodes"] + status["tables"]}
    assert zones == {process["address"]: process["zone"] for process in processes}
    rows = load_rows(cluster)
    shards = run_successfully(cluster, "shards")
    assert [shard["begin"] for shard in shards] == ["", *(shard["end"] for shard in shards[:-1])]
    assert sum(shard["size_bytes"] for shard in shards) > 30_000_000

    for zone in ("zone-0", "zone-1", "zone-2"):
        assert cluster.wait_until_healthy(needs_history=False)["tolerates_zone_loss"]
        servers = [server for server in cluster.servers if zones[server.address] == zone]
        for server in servers:
            server.stop_process()
            if server.data_dir:
                shutil.rmtree(server.data_dir)
        rows[zone.encode()] = b"value"
        write_row(cluster, zone.encode())
        assert read_rows(cluster, rows) == rows
        status = cluster.get_status()
        assert status["tolerates_zone_loss"] is False
        assert any("run on 2 copies" in problem for problem in status["problems"])
        for server in servers:
            server.start_if_stopped()


@pytest.mark.parametrize(
    "zone_count, table_count, is_tolerated, expected_texts",
    [
        (0, 3, False, ["no table server has a --zone"]),
        (2, 4, False, ["in 2 zone(s)", "losing zone-0 would leave no log quorum", "zone-1 can fail"]),
        (3, 4, True, ["any one of the 3 zones can fail", "1 table server(s) of zone-1 limit the capacity"]),
    ],
)
def test_status_states_what_is_tolerated(start_cluster, zone_count, table_count, is_tolerated, expected_texts):
    status = start_cluster("--zones", zone_count, "--tables", table_count).wait_until_healthy()
    assert status["tolerates_zone_loss"] is is_tolerated
    for text in expected_texts:
        assert text in status["zone_tolerance"]


def test_status_and_metrics_follow_a_change_of_zone(start_cluster):
    cluster = start_cluster("--zones", 3, "--metrics")
    node, table = cluster.nodes[0], cluster.tables[1]
    wait_until(lambda: get_metrics(node).get("tillerkv_health_tolerates_zone_loss") == 1, "the metric")
    for server in (node, table):
        wait_until(lambda: get_metrics(server).get("tillerkv_cross_zone_received_bytes_total"), "bytes between zones")
    table.stop_process(signal.SIGTERM)
    table.argv = [word for word in table.argv if word not in ("--zone", "zone-1")]
    table.start_if_stopped()
    wait_until(lambda: "(table-1) have no --zone" in cluster.get_status()["zone_tolerance"], "the statement")
    assert cluster.wait_until_healthy()["tolerates_zone_loss"] is False
    wait_until(lambda: get_metrics(node)["tillerkv_health_tolerates_zone_loss"] == 0, "the metric")
    wait_for_readiness(table, 200)


def test_maintenance_of_a_zone_starts_and_ends(start_cluster):
    cluster = start_cluster("--zones", 3, "--tables", 4)

    def list_maintained_tables():
        return [table["name"] for table in cluster.get_status()["tables"] if 500 < table["maintenance_seconds"] <= 600]

    for arguments in (["zone-9", "--duration", 5], ["zone-0", "--duration", -1], ["zone-0", "--duration", 10**7]):
        assert run_command(cluster, "maintenance", *arguments).returncode == 2
    run_successfully(cluster, "maintenance", "zone-0", "--duration", 600)
    wait_until(lambda: list_maintained_tables() == ["table-0", "table-3"], "the start")
    run_successfully(cluster, "maintenance", "table-0", "--duration", 0)
    wait_until(lambda: list_maintained_tables() == ["table-3"], "the end for one server")
    run_successfully(cluster, "maintenance", "zone-0", "--duration", 0)
    wait_until(lambda: list_maintained_tables() == [], "the end")
