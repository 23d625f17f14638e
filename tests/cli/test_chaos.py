"""Runs `tillerkv chaos` as a user does."""

import json
import subprocess

import pytest
from local_cluster import wait_until
from process_support import BINARY, TIMEOUT_SECONDS, find_base_port, run_binary
from test_command_line import Cluster

LOAD_ARGUMENTS = ["--rate", "500", "--players", "20"]


def run_chaos(directory, *arguments):
    process = run_binary(
        "chaos", "--json", "--nodes", 3, "--data-dir", directory, "--base-port", find_base_port(), *arguments
    )
    assert process.returncode == 0, process.stdout + process.stderr
    report = json.loads(process.stdout)
    assert {promise["verdict"] for promise in report["promises"].values()} == {"held"}
    assert report["owner_leases"] > 0
    assert report["hosted_commits"] > 0
    assert list(directory.iterdir()) == []
    return report


def test_promises_hold_across_leader_failovers(tmp_path):
    report = run_chaos(tmp_path, "--seed", 1, "--failovers", 15, *LOAD_ARGUMENTS)
    assert report["failovers"] >= 15
    assert report["epochs"] > 15
    assert report["cached_calls"] > 0


def test_promises_hold_across_wrong_suspicions(tmp_path):
    faults = ["--faults", "stall-leader", "--seed", 4, "--failovers", 20, "--table-arg=--max-suspicion-ms=8"]
    assert run_chaos(tmp_path, *faults, *LOAD_ARGUMENTS)["epochs"] > 20


@pytest.mark.parametrize("kinds", ["wipe-table,restore-table,kill-leader", "restart-all,pause-table"])
def test_promises_hold_across_table_faults(tmp_path, kinds):
    report = run_chaos(tmp_path, "--seed", 2, "--duration", 4, "--faults", kinds, *LOAD_ARGUMENTS)
    assert report["faults"]
    assert set(report["faults"]) <= set(kinds.split(","))


def test_promises_hold_across_rebuilds_on_other_servers(tmp_path):
    faults = ["--faults", "lose-table", "--seed", 3, "--duration", 6]
    assert run_chaos(tmp_path, *faults, "--tables", 5, *LOAD_ARGUMENTS)["completed_drains"] > 0


def test_promises_hold_across_zone_faults(tmp_path):
    faults = ["--faults", "kill-zone,pause-zone,wipe-zone", "--seed", 5, "--duration", 12]
    report = run_chaos(tmp_path, *faults, "--zones", 3, "--tables", 6, *LOAD_ARGUMENTS)
    assert report["faults"]


def test_merged_recordings_pass_and_a_partial_history_fails(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.start_servers()
    paths = [tmp_path / "first", tmp_path / "second"]
    try:
        command = [BINARY, "chaos", "record", "--addresses", cluster.children[-1]["address"], "--run", "test"]
        recorders = [
            subprocess.Popen([*command, "--duration", "2", "--output", path, *LOAD_ARGUMENTS]) for path in paths
        ]
        assert [recorder.wait(TIMEOUT_SECONDS) for recorder in recorders] == [0, 0]
        killed_path = tmp_path / "killed"
        with subprocess.Popen([*command, "--output", killed_path, *LOAD_ARGUMENTS]) as recorder:
            wait_until(lambda: killed_path.exists() and killed_path.stat().st_size, "the start of the recorder")
            recorder.kill()
    finally:
        cluster.stop_servers()

    merged = run_binary("chaos", "check", "--clock-uncertainty-ms", 50, *paths)
    assert merged.returncode == 0, merged.stdout
    downtime = run_binary("chaos", "check", "--json", "--downtime", 0, 1, "--downtime", 2, 4e9, *paths)
    assert downtime.returncode == 3
    assert json.loads(downtime.stdout)["errors"] == ["the history holds no evidence for P5 availability"]
    assert run_binary("chaos", "check", "--clock-uncertainty-ms", 50, "--skip-availability", *paths).returncode == 0
    assert json.loads(downtime.stdout)["max_outage_ms"] == 0
    assert json.loads(downtime.stdout)["promises"]["P5"]["verdict"] == "not_checked"
    assert [entry["begin_unix_ms"] for entry in json.loads(downtime.stdout)["excluded_from_p5"]] == [0, 2000]
    incomplete = run_binary("chaos", "check", "--clock-uncertainty-ms", 50, *paths, killed_path)
    assert incomplete.returncode == 3 and "did not finish" in incomplete.stdout
    partial = [run_binary("chaos", "check", path) for path in paths]
    assert any(process.returncode == 3 and "VIOLATED" in process.stdout for process in partial)


def test_recorder_observes_only_the_selected_tables(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.start_servers()

    def record_history(name, *arguments):
        options = ["--duration", 0.5, "--output", tmp_path / name, *LOAD_ARGUMENTS]
        return cluster.run_command("chaos", "record", *options, *arguments)

    try:
        assert record_history("all").returncode == 0
        assert record_history("two", "--observe-tables", "table-0,table-2").returncode == 0
        assert record_history("none", "--observe-tables", "none").returncode == 0
        refused = record_history("unknown", "--observe-tables", "table-0,table-9")
    finally:
        cluster.stop_servers()

    assert refused.returncode == 2
    assert b"table-9" in refused.stderr and b"table-0,table-1,table-2" in refused.stderr
    assert not (tmp_path / "unknown").exists()
    for name, expected_tables, expected_verdict in [
        ("all", ["table-0", "table-1", "table-2"], "held"),
        ("two", ["table-0", "table-2"], "held"),
        ("none", [], "not_checked"),
    ]:
        report = json.loads(run_binary("chaos", "check", "--json", tmp_path / name).stdout)
        assert report["observed_tables"] == expected_tables
        assert report["promises"]["P3"]["verdict"] == expected_verdict
        assert report["passed"] == (expected_verdict == "held")


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["--faults", "unknown"], "kill-leader"),
        (["--faults", "drain-table"], "--tables"),
        (["--faults", "kill-table", "--failovers", 1], "leader fault"),
        (["check", __file__], "tillerkv-history"),
        (["check", "--downtime", 2, 1, __file__], "--downtime"),
    ],
)
def test_invalid_input_is_explained(arguments, message):
    process = run_binary("chaos", *arguments)
    assert process.returncode == 2
    assert message in process.stderr
