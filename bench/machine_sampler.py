"""Writes this machine's resource counters to standard output, as one JSON line for each sample.

Start it on every machine before `bench.machines` or `bench.scale`, and pass its output to `bench.time_breakdown`.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import time
from pathlib import Path

SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_cpu_counters() -> dict[str, float]:
    """Returns CPU seconds by state, summed over the cores."""
    user, nice, system, idle, io_wait, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"user": user + nice, "kernel": system + irq + soft_irq, "io_wait": io_wait, "steal": steal, "idle": idle}
    return {f"cpu:{state}": count / TICKS_PER_SECOND for state, count in ticks.items()}


def read_device_counters() -> dict[str, float]:
    """Returns the maximum over the devices, because a sum would count a tunnel or a stacked disk twice."""
    interfaces = [path for path in Path("/sys/class/net").glob("*/statistics") if path.parent.name != "lo"]
    disks = [list(map(int, path.read_text().split())) for path in Path("/sys/block").glob("*/stat")]
    return {
        "sent_mb": max((int((path / "tx_bytes").read_text()) for path in interfaces), default=0) / 1e6,
        "received_mb": max((int((path / "rx_bytes").read_text()) for path in interfaces), default=0) / 1e6,
        "disk_read_mb": max(disk[2] for disk in disks) * SECTOR_BYTES / 1e6,
        "disk_written_mb": max(disk[6] for disk in disks) * SECTOR_BYTES / 1e6,
        "disk_busy": max(disk[9] for disk in disks) / 1e3,
    }


def read_thread_times() -> dict[Path, tuple[str, float, float]]:
    """Returns each thread's name as PROGRAM/THREAD, its seconds on a core, and its seconds in the run queue."""
    times = {}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            names = [re.sub(r"[-:/\d].*", "", (path / "comm").read_text().strip()) for path in (task.parents[1], task)]
            running_ns, queued_ns, _ = map(int, (task / "schedstat").read_text().split())
            times[task] = ("/".join(names), running_ns / 1e9, queued_ns / 1e9)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval", type=float, default=1, help="seconds between samples")
    parser.add_argument("--duration", type=float, default=3600, help="seconds")
    options = parser.parse_args()
    last_time, last_threads = time.time(), read_thread_times()
    last_counters = read_cpu_counters() | read_device_counters()
    for _ in range(round(options.duration / options.interval)):
        time.sleep(options.interval)
        now, threads, counters = time.time(), read_thread_times(), read_cpu_counters() | read_device_counters()
        increments = collections.defaultdict(float, {name: counters[name] - last_counters[name] for name in counters})
        for task, (name, running_seconds, queued_seconds) in threads.items():
            _, last_running_seconds, last_queued_seconds = last_threads.get(task, (name, 0, 0))
            increments[f"running:{name}"] += running_seconds - last_running_seconds
            increments[f"queued:{name}"] += queued_seconds - last_queued_seconds
        sample = {name: round(value, 3) for name, value in increments.items() if value >= 0.002}
        print(json.dumps({"begin": round(last_time, 3), "end": round(now, 3), "increments": sample}), flush=True)
        last_time, last_threads, last_counters = now, threads, counters


if __name__ == "__main__":
    main()
