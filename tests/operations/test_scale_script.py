"""A test of size runs from the start of the servers to a verdict, with processes on one machine."""

import json
import subprocess
import sys

from process_support import BINARY, ROOT, find_base_port, run_binary


def test_data_plan_ends_with_verified_data(tmp_path):
    phases = ["steady", "leader", "zone", "table"]
    base_port = find_base_port()
    addresses = [f"127.0.0.1:{base_port + 2 * index}" for index in range(10)]
    command = [sys.executable, "-m", "bench.scale", "data", "--binary", BINARY]
    command += ["--cluster-id", run_binary("create-cluster-id", "scale").stdout.strip()]
    command += ["--tables", ",".join(addresses[:4]), "--nodes", ",".join(addresses[4:])]
    command += ["--directory", tmp_path / "data", "--output-directory", tmp_path / "results"]
    command += ["--actor-count=600", "--cold-bytes-per-actor=8192", "--rate=300"]
    result = subprocess.run([*command, "--time-scale=0", "--opening-time=8"], cwd=ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    *entries, verdict = map(json.loads, result.stdout.splitlines())
    summaries = {entry["label"]: entry for entry in entries if "label" in entry}
    assert list(summaries) == ["load", *phases, "verify"]
    assert all(summaries[phase]["part_count"] == 6 and summaries[phase]["commits_per_second"] > 0 for phase in phases)
    assert verdict["verified"] and not verdict["failures"]
