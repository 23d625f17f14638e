"""Metrics, health checks, alert rules and diagnosis against real clusters. `./test pytest` provides Prometheus."""

import contextlib
import itertools
import json
import pathlib
import re
import shutil
import socket
import subprocess
import urllib.parse

import pytest
from local_cluster import wait_until
from monitoring_support import get_metrics, send_request, wait_for_readiness
from process_support import find_base_port

import tillerkv

ROOT = pathlib.Path(__file__).resolve().parents[2]
PROMETHEUS_DIRECTORY = ROOT / "build/prometheus/usr/bin"
RULES_PATH = ROOT / "monitoring/alerts.yml"


def run_promtool(*arguments, **options):
    result = subprocess.run([PROMETHEUS_DIRECTORY / "promtool", *arguments], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def cause_conflict(db):
    """Returns the error of the loser and the version of the winner."""
    loser, winner = db.begin(), db.begin()
    loser.get_range(b"guild/", b"guild0")
    loser.set(b"other", b"")
    winner.set(b"guild/7", b"")
    version = winner.commit()
    with pytest.raises(tillerkv.ConflictError) as caught:
        loser.commit()
    return caught.value, version


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster("--metrics")
    with tillerkv.connect(cluster.addresses) as db:
        for _ in range(40):
            cause_conflict(db)
    for server in cluster.servers:
        wait_for_readiness(server, 200)
    return cluster


def test_alert_rules_pass_their_tests_and_have_runbook_entries():
    run_promtool("test", "rules", ROOT / "monitoring/alerts_test.yml")
    run_promtool("check", "config", ROOT / "monitoring/prometheus.yml")
    for name in re.findall(r"- alert: (\w+)", RULES_PATH.read_text()):
        assert f"### {name}\n" in (ROOT / "docs/operations.md").read_text()
        assert f"alertname: {name}\n" in (ROOT / "monitoring/alerts_test.yml").read_text()


def test_servers_export_every_metric_that_rules_use(cluster):
    names = set()
    for server in cluster.servers:
        run_promtool("check", "metrics", input=send_request(server.metrics_address, "/metrics")[1])
        names |= {name.partition("{")[0] for name in get_metrics(server)}
    # test_archive.py checks the metrics of the archive's writer.
    assert set(re.findall(r"tillerkv_(?!archive_)\w+", RULES_PATH.read_text())) <= names


def test_metrics_count_aborts_and_latency_by_stage(cluster):
    expected_names = [
        *(
            f'tillerkv_node_latency_seconds_count{{stage="{stage}"}}'
            for stage in ("read", "node_hold", "commit", "leader_queue", "log_replication")
        ),
        'tillerkv_node_leader_aborts_total{cause="conflict"}',
        "tillerkv_log_sync_seconds_count",
    ]

    def has_all_counts():
        with tillerkv.connect(cluster.addresses) as db:
            cause_conflict(db)
        metrics = [get_metrics(server) for server in cluster.servers]
        return all(any(values.get(name) for values in metrics) for name in expected_names)

    wait_until(has_all_counts, "a count in every histogram")


def test_conflict_names_range_and_version_and_becomes_hot_key(cluster):
    # The hot keys are in the leader's memory, so the status must come from the epoch of the conflict.
    def cause_conflict_in_one_epoch():
        leader = cluster.wait_for_leader()["leader"]
        error, version = cause_conflict(db)
        assert f'range ["guild/", "guild0") was written at version {version}' in str(error)
        status = json.loads(subprocess.run(cluster.build_command("status", "--hot-keys"), capture_output=True).stdout)
        return status["leader"] == leader and status

    with tillerkv.connect(cluster.addresses) as db:
        status = wait_until(cause_conflict_in_one_epoch, "a conflict without an election")
    assert (status["hot_keys"][0]["begin"], status["hot_keys"][0]["end"]) == ("guild/", "guild0")


def test_endpoint_survives_invalid_and_idle_connections(cluster):
    address = cluster.nodes[0].metrics_address
    host, port = address.split(":")
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection((host, port))) for _ in range(100)]
        for connection, data in zip(
            reversed(connections), (b"\x00\xff\r\n\r\n", b"GET /" + b"x" * 20_000, b"GET /met")
        ):
            connection.sendall(data)
        assert send_request(address, "/health/live?verbose") == (200, "ok\n")
    assert send_request(address, "/health/live", "HEAD") == (200, "")
    assert send_request(address, "/other")[0] == 404
    assert send_request(address, "/metrics", "DELETE")[0] == 405


def test_prometheus_and_health_checks_report_lost_quorum(start_cluster, tmp_path):
    cluster = start_cluster("--metrics")
    targets = [server.metrics_address for server in cluster.servers]
    configuration = {
        "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "tillerkv", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(configuration))
    address = f"127.0.0.1:{find_base_port()}"

    def query_values(expression):
        with contextlib.suppress(ConnectionError):
            status, body = send_request(address, "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
            return status == 200 and [float(series["value"][1]) for series in json.loads(body)["data"]["result"]]

    command = [PROMETHEUS_DIRECTORY / "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    with subprocess.Popen([*command, f"--web.listen-address={address}"], cwd=tmp_path) as prometheus:
        try:
            wait_until(lambda: query_values("tillerkv:log_tolerated_failures") == [1], "a scrape of every table server")
            for table in cluster.tables[1:]:
                table.stop_process()
            for name in ("TillerkvLogQuorumLost", "TillerkvNoLeader", "TillerkvServerDown"):
                wait_until(lambda: query_values(f'ALERTS{{alertname="{name}"}}'), f"alert {name}")
        finally:
            prometheus.kill()

    wait_until(lambda: "reaches no leader" in wait_for_readiness(cluster.nodes[0], 503), "the missing leader")
    assert send_request(cluster.nodes[0].metrics_address, "/health/live")[0] == 200
    assert cluster.get_status()["tolerated_failures"]["log_replicas"] == -1
    cluster.tables[1].start_if_stopped()
    wait_for_readiness(cluster.nodes[0], 200)


def test_status_and_metrics_explain_throttling(start_cluster, client_id):
    cluster, sequences = start_cluster("--metrics"), itertools.count(1)
    # A file instead of a directory makes the row store fail while the log still works.
    row_paths = [
        pathlib.Path(cluster.tables[0].data_dir, "rows"),
        pathlib.Path(cluster.tables[1].data_dir, "rows"),
        pathlib.Path(cluster.tables[2].data_dir, "rows/history"),
    ]

    def break_row_store(table, path):
        wait_for_readiness(table, 200)
        table.stop_process()
        shutil.rmtree(path)
        path.touch()
        table.start_if_stopped()
        wait_until(lambda: "cannot apply records" in wait_for_readiness(table, 503), "the error of the row store")
        assert get_metrics(table)["tillerkv_shard_store_error"] == 1
        wait_until(lambda: cluster.get_status()["tolerated_failures"]["log_replicas"] == 1, "the log's verification")

    def write_and_check_throttling():
        """A slow sync of the log gives another reason for a moment, and an election ends the throttling."""
        transaction = db.begin()
        for index in range(4):
            transaction.set(b"%d" % index, bytes(1 << 20))
        with contextlib.suppress(tillerkv.UnknownOutcomeError, tillerkv.NoLeaderError, tillerkv.OverloadedError):
            transaction.commit(client_id, next(sequences), timeout=1)
        pattern = r"commits are throttled: table server table-\d is more than \d+ bytes behind.*rows"
        has_reason = any(re.match(pattern, text) for text in cluster.get_status()["problems"])
        return has_reason and any(get_metrics(node)["tillerkv_node_throttled"] for node in cluster.nodes)

    with tillerkv.connect(cluster.addresses) as db:
        # Without a cached row for this client, the leader would append nothing, and report that it cannot read rows.
        # The standbys replay that row too. A generated ID would change after an unknown outcome.
        cluster.wait_until_healthy()
        first_transaction = db.begin()
        first_transaction.set(b"key", b"")
        first_transaction.commit(client_id, next(sequences))
        for table, path in zip(cluster.tables, row_paths):
            break_row_store(table, path)
        wait_until(write_and_check_throttling, "the reason and the metric of the throttling")
        assert cluster.get_status()["tolerated_failures"]["shard_replicas"] == -1
        for path in row_paths:
            path.unlink()
        db.run(lambda transaction: transaction.set(b"key", b"value"), timeout=60)
    for table in cluster.tables:
        wait_for_readiness(table, 200)
