"""Measures a scrub, the repair of one flipped bit, a catch-up past the trimmed log, and a rebuild."""

import argparse
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import tillerkv
from local_cluster import DEFAULT_BINARY, Json, LocalCluster, start_cluster, wait_until

MEBIBYTE = 1 << 20
VERSION_RETENTION_SECONDS = 2
TIMEOUT_SECONDS = 600


class RepairBenchmark:
    def __init__(self, cluster: LocalCluster, database: tillerkv.Database, value_bytes: int) -> None:
        self.cluster = cluster
        self.database = database
        self.value_bytes = value_bytes
        self.table = cluster.tables[-1]
        self.rows_path = Path(str(self.table.data_dir), "rows")

    def write_rows(self, indexes: list[int]) -> int:
        """Returns the size of the keys and values."""
        batch_size = MEBIBYTE // self.value_bytes
        for start in range(0, len(indexes), batch_size):
            self.set_keys([b"row/%012d" % index for index in indexes[start : start + batch_size]], self.value_bytes)
        return len(indexes) * (16 + self.value_bytes)

    def set_keys(self, keys: list[bytes], value_bytes: int) -> None:
        value = os.urandom(value_bytes)

        def set_values(transaction: tillerkv.Transaction) -> None:
            for key in keys:
                transaction.set(key, value)

        self.database.run(set_values)

    def advance_log(self, status_field: str) -> None:
        """Overwrites 64 KiB until `status_field` of each running table server has passed all earlier commits."""
        index = self.cluster.get_status()["tables"][0]["last_index"]
        time.sleep(VERSION_RETENTION_SECONDS + 1)
        while any(table.get(status_field, index + 1) <= index for table in self.cluster.get_status()["tables"]):
            for _ in range(64):
                self.set_keys([b"hot"], MEBIBYTE // 16)

    def get_table_status(self) -> Json:
        status: Json = self.cluster.get_status()["tables"][-1]
        return status

    def sum_cpu_seconds(self) -> float:
        paths = [Path(f"/proc/{table.pid}/stat") for table in self.cluster.tables if table.is_running()]
        ticks = sum(int(field) for path in paths for field in path.read_text().split()[13:15])
        return ticks / os.sysconf("SC_CLK_TCK")

    def measure_step(self, name: str, action: Callable[[], object], **details: int) -> None:
        copied_bytes = self.get_table_status().get("copied_bytes", 0)
        start_time, cpu_seconds = time.monotonic(), self.sum_cpu_seconds()
        action()
        result = {"step": name, "seconds": round(time.monotonic() - start_time, 1)}
        result["cpu_seconds"] = round(self.sum_cpu_seconds() - cpu_seconds, 2)
        result["copied_bytes"] = self.get_table_status()["copied_bytes"] - copied_bytes
        print(json.dumps(result | details), flush=True)

    def run_scrub(self) -> None:
        report = json.loads(subprocess.check_output(self.cluster.build_command("scrub")))
        if report["divergent_range_count"]:
            raise RuntimeError(f"the replicas differ: {report}")

    def flip_bit(self) -> None:
        path = max((self.rows_path / "newest").glob("*.sst"), key=lambda path: path.stat().st_size)
        with path.open("r+b") as file:
            offset = random.randrange(path.stat().st_size)
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)

    def restart_table(self) -> None:
        def is_complete() -> bool:
            time.sleep(0.2)
            status = self.get_table_status()
            return bool(status.get("copied_bytes")) and not status["copying_shard_count"]

        self.table.start_if_stopped()
        wait_until(is_complete, "the end of the copies", TIMEOUT_SECONDS)

    def run_steps(self, row_count: int) -> None:
        stored_bytes = self.write_rows(list(range(row_count)))
        self.advance_log("flushed_index")
        self.measure_step("scrub", self.run_scrub, stored_bytes=stored_bytes)
        self.flip_bit()
        self.measure_step("scrub with a flipped bit", self.run_scrub)
        self.table.stop_process()
        old_path = self.rows_path.rename(self.cluster.directory / "old-rows")
        changed_bytes = self.write_rows(random.sample(range(row_count), row_count // 100)) + MEBIBYTE // 16
        time.sleep(VERSION_RETENTION_SECONDS + 1)
        for _ in range(3):
            self.set_keys([b"hot"], 1)
            time.sleep(1)
        self.measure_step("rebuild", self.restart_table)
        self.advance_log("base_index")
        self.table.stop_process()
        shutil.rmtree(self.rows_path)
        old_path.rename(self.rows_path)
        self.measure_step("catch-up", self.restart_table, changed_bytes=changed_bytes)
        self.run_scrub()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--base-port", type=int, default=7100)
    parser.add_argument("--rows", type=int, default=125_000)
    parser.add_argument("--value-bytes", type=int, default=4096)
    options = parser.parse_args()
    words = f"--version-retention {VERSION_RETENTION_SECONDS} --log-retention-mib 1".split()
    words += ["--row-cache-mib", "64", "--write-buffer-mib", "64", "--copy-mib-per-second", "10000"]
    arguments = ["--base-port", options.base_port, *(f"--table-arg={word}" for word in words)]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(options.binary, Path(directory), arguments) as cluster,
        tillerkv.connect(cluster.addresses) as database,
    ):
        RepairBenchmark(cluster, database, options.value_bytes).run_steps(options.rows)


if __name__ == "__main__":
    main()
