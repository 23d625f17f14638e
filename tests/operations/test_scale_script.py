"""A test of size runs from the start of the servers to a verdict, with processes on one machine."""

import contextlib
import json
import os
import pathlib
import signal
import subprocess
import sys

from local_cluster import wait_until
from process_support import BINARY, ROOT, find_base_port, run_binary


def build_command(tmp_path, tables, nodes, plan="data"):
    command = [sys.executable, "-m", "bench.scale", plan, "--binary", BINARY]
    command += ["--cluster-id", run_binary("create-cluster-id", "scale").stdout.strip()]
    command += ["--tables", ",".join(tables), "--nodes", ",".join(nodes)]
    command += ["--directory", tmp_path / "data", "--output-directory", tmp_path / "results"]
    return [*command, "--actor-count=600", "--rate=300", "--time-scale=0"]


def test_data_plan_ends_with_verified_data(tmp_path):
    phases = ["steady", "leader", "zone", "table"]
    base_port = find_base_port()
    addresses = [f"127.0.0.1:{base_port + 2 * index}" for index in range(10)]
    command = [*build_command(tmp_path, addresses[:4], addresses[4:]), "--cold-bytes-per-actor=8192"]
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    *entries, verdict = map(json.loads, result.stdout.splitlines())
    summaries = {entry["label"]: entry for entry in entries if "label" in entry}
    assert list(summaries) == ["load", *phases, "verify"]
    assert all(summaries[phase]["part_count"] == 6 and summaries[phase]["commits_per_second"] > 0 for phase in phases)
    assert verdict["verified"] and not verdict["failures"]


def list_engine_pids(script):
    children = pathlib.Path(f"/proc/{script.pid}/task").glob("*/children")
    pids = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for pid in (pid for path in children for pid in path.read_text().split()):
            if b"--await-start" in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes():
                pids.append(int(pid))
    return pids


def test_failed_engine_ends_the_run_on_every_machine_and_keeps_the_results(tmp_path):
    base_port = find_base_port()
    host_names = ["127.0.0.1"] * 3 + ["127.0.0.2", "127.0.0.2", "127.0.0.3", "127.0.0.3"]
    addresses = [f"{name}:{base_port + 2 * index}" for index, name in enumerate(host_names)]
    command = [*build_command(tmp_path, addresses[:3], addresses[3:]), "--cold-bytes-per-actor=0"]
    with contextlib.ExitStack() as cleanup:

        @cleanup.callback
        def stop_servers():
            for path in tmp_path.glob("data/*/server.json"):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(json.loads(path.read_text())["pid"], signal.SIGKILL)

        scripts = []
        for name in dict.fromkeys(host_names):
            scripts.append(cleanup.enter_context(subprocess.Popen([*command, "--host", name], cwd=ROOT)))
            cleanup.callback(scripts[-1].kill)
        os.kill(wait_until(lambda: list_engine_pids(scripts[-1]), "the start of an engine")[0], signal.SIGKILL)
        assert [script.wait(timeout=60) for script in scripts] == [1, 1, 1]
    for address in addresses:
        first, *_, verdict = map(json.loads, (tmp_path / "results" / address / "summary.jsonl").open())
        assert first["label"] == "load"
        assert not verdict["verified"] and verdict["failures"][0].startswith("steady failed on 127.0.0.3")
