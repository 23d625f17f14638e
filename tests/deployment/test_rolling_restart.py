"""Follows docs/deployment.md with the packaged config files and units, on three loopback addresses."""

import contextlib
import json
import re
import subprocess

from local_cluster import ELECTION_TIMEOUT, wait_until
from process_support import BINARY, ROOT, TIMEOUT_SECONDS, find_base_port, run_binary

HOSTS = {"a": "127.0.0.1", "b": "127.0.0.2", "c": "127.0.0.3"}
BENCH_SECONDS = 5


class Service:
    """Runs the ExecStart command of one unit, with the machine's paths below `directory`."""

    def __init__(self, role, name, directory, base_port, cluster_id):
        def relocate(text):
            text = text.replace("NAME:RANDOM_ID", cluster_id)
            text = text.replace("/etc/tillerkv/tls", f"{directory}/tls/server").replace(
                "/usr/bin/tillerkv", str(BINARY)
            )
            text = re.sub(r"/(etc|run|var/lib)/tillerkv", lambda match: f"{directory}/{name}/{match[1]}", text)
            text = text.replace("10.0.0.", "127.0.0.").replace('listen = "127.0.0.1', f'listen = "{HOSTS[name]}')
            return text.replace(":7100", f":{base_port}").replace(":7200", f":{base_port + 1}")

        for subdirectory in ("etc", "run"):
            (directory / name / subdirectory).mkdir(parents=True, exist_ok=True)
        config = re.sub(r"^# (\S+ = )", r"\1", (ROOT / f"packaging/config/{role}.toml").read_text(), flags=re.M)
        (directory / name / f"etc/{role}.toml").write_text(relocate(config.replace('"a"', f'"{name}"')))
        unit = (ROOT / f"packaging/systemd/tillerkv-{role}.service").read_text()
        self.command = relocate(re.search("^ExecStart=(.*)", unit, flags=re.M)[1]).split()
        self.start_process()

    def start_process(self):
        self.process = subprocess.Popen(self.command, stdout=subprocess.DEVNULL)

    def stop_process(self):
        self.process.terminate()
        assert self.process.wait(TIMEOUT_SECONDS) == 0


def test_rolling_restart_causes_no_client_error(tmp_path):
    base_port = find_base_port()
    nodes, tables = (",".join(f"{host}:{port}" for host in HOSTS.values()) for port in (base_port, base_port + 1))
    environment = {"TILLERKV_ADDRESSES": nodes, "TILLERKV_TLS_DIR": str(tmp_path / "tls/admin")}

    def run_command(*arguments):
        result = run_binary(*arguments, env=environment)
        assert result.returncode == 0, result.stderr
        return result.stdout

    cluster_id = run_command("create-cluster-id", "game").strip()
    run_command("certificates", tmp_path / "tls")
    with contextlib.ExitStack() as stack:
        services = []
        for name in HOSTS:
            for role in ("table", "node"):
                services.append(Service(role, name, tmp_path, base_port, cluster_id))
                stack.callback(services[-1].stop_process)
        run_command("init", "--cluster-id", cluster_id, "--tables", tables)
        run_command("wait")
        run_command("bench", "--actors", 2000, "--load-only")

        # On a slow machine the restarts span several runs.
        while services:
            command = [BINARY, "bench", "--actors", "2000", "--rate", "500", "--duration", str(BENCH_SECONDS), "--json"]
            options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, "env": environment}
            with subprocess.Popen([*command, "--tls-dir", tmp_path / "tls/read-write"], **options) as bench:
                assert any(line.startswith("running") for line in bench.stderr)
                while services and bench.poll() is None:
                    service = services.pop(0)
                    service.stop_process()
                    service.start_process()
                    run_command("wait")
                report = json.loads(bench.communicate()[0].splitlines()[-1])
            assert report["verified"] and report["error_count"] == report["unknown_outcome_count"] == 0
        leader = wait_until(lambda: json.loads(run_command("status", "--json"))["leader"], "a leader", ELECTION_TIMEOUT)
        assert leader["epoch"] > 1
