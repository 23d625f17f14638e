"""How the machines of `bench.scale` synchronize, through rows of the cluster under test, and notice a failed run."""

import argparse
import base64
import contextlib
import json
import random
import subprocess
import threading
import time
import zlib
from collections.abc import Callable, Iterator

from bench.local_cluster import Json
from bench.machine_sampler import read_cpu_counters

# Each poll starts a process, so the interval grows with the machine count.
POLLS_PER_SECOND = 200
COMMAND_TIMEOUT_SECONDS = 10
# The cluster, the coordinator or an engine's machine has failed after this long without a sign of it.
MAX_SILENCE_SECONDS = 45
START_TIMEOUT_SECONDS = 240
HEARTBEAT_SECONDS = 5
# A table machine is replaced if its host takes this share of its CPU time for this long.
SLOW_STEAL_SHARE = 0.5
SLOW_SECONDS = 30
MAX_REPLACED_TABLE_SHARE = 0.02


class RunAborted(Exception):
    pass


class Exchange:
    """One for each machine. Every machine polls the *signals*; only the coordinator reads the other values."""

    def __init__(self, options: argparse.Namespace, local_addresses: list[str]) -> None:
        self.options = options
        self.local_nodes = [address for address in local_addresses if address in options.nodes]
        self.local_tables = [address for address in local_addresses if address in options.tables]
        self.is_coordinator = options.nodes[0] in local_addresses
        self.poll_interval = 0.2 + (len(options.tables) + len(options.nodes)) / len(local_addresses) / POLLS_PER_SECOND
        # Within this time, every machine has received a signal.
        self.signal_delay = 2 * self.poll_interval + 2
        self.signals: dict[str, Json] = {}
        self.abort_reason: str | None = None
        self.replaced_tables: set[str] = set()

    def try_command(self, *arguments: str, value: bytes = b"") -> bytes | None:
        addresses = ",".join(self.local_nodes + random.sample(self.options.nodes, min(5, len(self.options.nodes))))
        command = [self.options.binary, *arguments, "--addresses", addresses, "--timeout", str(COMMAND_TIMEOUT_SECONDS)]
        result = subprocess.run(command, input=value, capture_output=True)
        return result.stdout if result.returncode == 0 else None

    def try_set_value(self, key: str, value: Json) -> bool:
        encoded = base64.b64encode(zlib.compress(json.dumps(value).encode()))
        return self.try_command("set", f"scale/{self.options.run_name}/{key}", "--file", "-", value=encoded) is not None

    def try_read_values(self, prefix: str) -> dict[str, Json] | None:
        """Returns the values by the rest of their keys."""
        prefix = f"scale/{self.options.run_name}/{prefix}"
        if (output := self.try_command("scan", "--prefix", prefix, "--json")) is None:
            return None
        rows = map(json.loads, output.splitlines())
        return {row["key"][len(prefix) :]: json.loads(zlib.decompress(base64.b64decode(row["value"]))) for row in rows}

    def wait_until(self, is_done: Callable[[], object], interval: float) -> None:
        while not is_done():
            if self.abort_reason:
                raise RunAborted(self.abort_reason)
            time.sleep(interval)

    def set_value(self, key: str, value: Json) -> None:
        self.wait_until(lambda: self.try_set_value(key, value), self.poll_interval)

    def publish_signal(self, name: str, value: Json) -> None:
        self.set_value(f"signal/{name}", value)

    def wait_for_signal(self, name: str) -> Json:
        self.wait_until(lambda: name in self.signals, 0.05)
        return self.signals[name]

    def collect_values(self, prefix: str, addresses: list[str], timeout: float = float("inf")) -> list[Json]:
        """Returns the values of `addresses`, or those that exist after `timeout` seconds."""
        values: dict[str, Json] = {}
        deadline = time.monotonic() + timeout

        def is_complete() -> bool:
            values.update(self.try_read_values(prefix) or {})
            return values.keys() >= set(addresses) or time.monotonic() > deadline

        self.wait_until(is_complete, 0.2)
        return [values[address] for address in addresses if address in values]

    def abort_run(self, reason: str) -> str:
        """Returns the first reason that this machine has learned."""
        if not self.abort_reason:
            self.abort_reason = reason
            self.try_set_value("signal/abort", {"reason": reason})
        return self.abort_reason

    def poll_signals(self, is_stopped: threading.Event) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not is_stopped.wait(self.poll_interval) and not self.abort_reason:
            signals = self.try_read_values("signal/") or self.signals
            if signals.get("heartbeat") != self.signals.get("heartbeat"):
                deadline = time.monotonic() + MAX_SILENCE_SECONDS
            self.signals = signals
            if "abort" in signals:
                self.abort_reason = signals["abort"]["reason"]
            elif time.monotonic() > deadline:
                self.abort_run(f"the cluster or the machine of {self.options.nodes[0]} has stopped")

    def send_heartbeats(self, is_stopped: threading.Event) -> None:
        start_time = sample_time = time.time()
        counters = read_cpu_counters()
        while not self.abort_reason:
            if self.local_nodes:
                self.try_set_value(f"heartbeat/{self.local_nodes[0]}", {"time": time.time(), "nodes": self.local_nodes})
            elif time.time() > sample_time + SLOW_SECONDS:
                previous, counters, sample_time = counters, read_cpu_counters(), time.time()
                self.report_slow_tables({name: counters[name] - previous[name] for name in counters})
            if self.is_coordinator:
                self.try_set_value("signal/heartbeat", {"time": time.time()})
                self.check_heartbeats(start_time)
                self.replace_slow_tables()
            if is_stopped.wait(HEARTBEAT_SECONDS):
                return

    def check_heartbeats(self, start_time: float) -> None:
        if (heartbeats := self.try_read_values("heartbeat/")) is None:
            return
        deadlines = dict.fromkeys(self.options.nodes, start_time + START_TIMEOUT_SECONDS)
        for heartbeat in heartbeats.values():
            deadlines |= dict.fromkeys(heartbeat["nodes"], heartbeat["time"] + MAX_SILENCE_SECONDS)
        if silent_nodes := [address for address, deadline in deadlines.items() if time.time() > deadline]:
            self.abort_run(f"the machine of {silent_nodes[0]} has stopped")

    def report_slow_tables(self, cpu_seconds: dict[str, float]) -> None:
        if cpu_seconds["cpu:steal"] > SLOW_STEAL_SHARE * sum(cpu_seconds.values()):
            for address in self.local_tables:
                self.try_set_value(f"slow/table-{self.options.tables.index(address)}", {})

    def replace_slow_tables(self) -> None:
        """The cluster itself replaces a table server that has failed."""
        for name in (self.try_read_values("slow/") or {}).keys() - self.replaced_tables:
            has_capacity = len(self.replaced_tables) + 1 <= MAX_REPLACED_TABLE_SHARE * len(self.options.tables)
            if has_capacity and self.try_command("drain", name, "--no-wait") is not None:
                self.replaced_tables.add(name)
                print(json.dumps({"drained_slow_table": name}), flush=True)

    @contextlib.contextmanager
    def watch_run(self, handle_abort: Callable[[], None]) -> Iterator[None]:
        """Keeps `signals` current during the block. `handle_abort` runs on another thread, at the latest at its end."""
        is_stopped = threading.Event()

        def watch_signals() -> None:
            try:
                self.poll_signals(is_stopped)
            finally:
                self.abort_reason = self.abort_reason or "the script was interrupted"
                handle_abort()

        threads = [
            threading.Thread(target=watch_signals),
            threading.Thread(target=self.send_heartbeats, args=[is_stopped]),
        ]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()
