"""Runs a whole test of size, from the start of the servers to a verdict.

`data` loads 3 TB, and holds 60,000 commits/s through leader failures and the losses of a table server and a zone.
`hosts` raises the load of 10,000,000 actors on actor hosts to 300,000 commits/s, and holds it through logouts, and
leader and zone failures. `engines` does that with a session for each actor.

Run the same command on every machine, each with its own --host. The machines exchange start times and results
through the cluster under test, and the first node prints the summaries and the verdict. The clocks must agree within
100 ms. Without --host, this machine runs a process for each address, as a rehearsal.

The servers outlive the command, so --steps and a new --run-name repeat a part of the test.
"""

import argparse
import contextlib
import dataclasses
import json
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from bench.local_cluster import Json
from bench.machine import Machine, add_machine_options
from bench.machine_summary import summarize_results
from bench.machine_usage import UsageMeter

STEP_TIMEOUT_SECONDS = 1800
# Each machine's poll starts a process, so the interval grows with the machine count.
POLLS_PER_SECOND = 200
READER_COUNT = 8
BULK_THREAD_COUNT = 8
MIN_HELD_RATE_SHARE = 0.95


@dataclasses.dataclass(frozen=True)
class Phase:
    label: str
    faults: list[str]
    interval: float  # Seconds from one fault to the next.
    fault_seconds: float = 1.5
    rate_share: float = 1
    churn_share: float = 0  # Of the actions, after which their actor is deactivated.
    goals_ms: dict[str, float] = dataclasses.field(default_factory=dict)  # For the median fault.


@dataclasses.dataclass(frozen=True)
class Plan:
    actor_count: int
    cold_bytes_per_actor: int
    rate: int
    mode_options: tuple[str, ...]
    phases: list[Phase]
    max_load_seconds: float = 900


PLANS = {
    "data": Plan(
        actor_count=2_000_000,
        cold_bytes_per_actor=1_500_000,
        rate=60_000,
        mode_options=("--cached-sessions", "--threads=1"),
        phases=[
            Phase("steady", ["none"] * 6, interval=20),
            Phase("leader", ["leader_paused"] * 5, interval=24, goals_ms={"stall_ms": 90}),
            Phase("zone", ["zone_paused"], interval=120, fault_seconds=45, goals_ms={"stall_ms": 150}),
            Phase("table", ["table_lost"], interval=240),
        ],
    ),
    "hosts": Plan(
        actor_count=10_000_000,
        cold_bytes_per_actor=0,
        rate=300_000,
        mode_options=("--actor-hosts",),
        phases=[
            Phase("one-third", ["none"] * 3, interval=10, rate_share=1 / 3),
            Phase("steady", ["none"] * 6, interval=20),
            Phase("churn", ["none"] * 6, interval=20, churn_share=0.1),
            Phase("leader", ["leader_paused"] * 5, interval=24, goals_ms={"stall_ms": 100, "player_wait_ms": 750}),
            Phase(
                "standbys",
                ["leader_and_standbys_killed"] * 3,
                interval=24,
                goals_ms={"player_wait_ms": 900, "other_players_p99_ms": 300},
            ),
            Phase("zone", ["zone_paused"], interval=60, fault_seconds=30, goals_ms={"player_wait_ms": 1500}),
        ],
    ),
    "engines": Plan(
        actor_count=10_000_000,
        cold_bytes_per_actor=0,
        rate=300_000,
        mode_options=("--cached-sessions", "--owner-leases"),
        phases=[
            Phase("one-third", ["none"] * 3, interval=10, rate_share=1 / 3),
            Phase("two-thirds", ["none"] * 3, interval=10, rate_share=2 / 3),
            Phase("leader", ["leader_paused"] * 5, interval=60, goals_ms={"stall_ms": 100, "actor_takeover_ms": 1000}),
            Phase("zone", ["zone_paused"], interval=60, fault_seconds=30, goals_ms={"actor_takeover_ms": 15_000}),
        ],
    ),
}


class Exchange:
    """JSON values that the machines share as rows below `scale/`."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.machine_count = len(options.tables) + len(options.nodes)

    def repeat_command(self, arguments: list[str], value: bytes = b"") -> bytes:
        """Returns the output of the first attempt that succeeds."""
        command = [self.options.binary, *arguments, "--addresses", ",".join(self.options.nodes)]
        deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
        while (attempt := subprocess.run(command, input=value, capture_output=True)).returncode != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{arguments} did not succeed within {STEP_TIMEOUT_SECONDS} s: {attempt.stderr!r}")
            time.sleep(0.2 + self.machine_count / POLLS_PER_SECOND)
        return attempt.stdout

    def set_value(self, key: str, value: Json) -> None:
        self.repeat_command(["set", f"scale/{self.options.run_name}/{key}", "--file", "-"], json.dumps(value).encode())

    def wait_for_value(self, key: str) -> Json:
        value: Json = json.loads(self.repeat_command(["get", f"scale/{self.options.run_name}/{key}", "--raw"]))
        return value

    def wait_for_results(self, label: str, hosts: list[str]) -> list[Json]:
        with ThreadPoolExecutor(READER_COUNT) as executor:
            return list(executor.map(self.wait_for_value, (f"{label}/{host}" for host in hosts)))


def list_missed_goals(phase: Phase, rate: float, summary: list[Json]) -> list[str]:
    totals, fault = summary[0], summary[-1]
    if "fault" not in fault:
        return ["no part reported its traffic"]
    missed = []
    if totals["commits_per_second"] < MIN_HELD_RATE_SHARE * rate:
        missed.append(f"commits_per_second is {totals['commits_per_second']}; expected {rate:.0f}")
    missed += [f"{name} is {totals[name]}" for name in ("abandoned_count", "lost_healthy_lease_count") if totals[name]]
    if fault["count"] != len(phase.faults):
        return [*missed, f"{fault['count']} of {len(phase.faults)} faults were injected"]
    for name, limit in phase.goals_ms.items():
        if fault[name]["median"] > limit:
            missed.append(f"{name} is {fault[name]['median']}; expected at most {limit}")
    return missed


class ScaleTest:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.machine = Machine(options)
        self.exchange = Exchange(options)
        self.is_coordinator = options.host == options.nodes[0]
        self.failures: list[str] = []
        self.missed_goals: list[str] = []

    def run_step(self, label: str, run_part: Callable[[float], Json], delay: float = 0) -> list[Json]:
        """Passes a common Unix time to `run_part` on every machine. Only the coordinator gets the summary."""
        options, exchange = self.options, self.exchange
        if self.is_coordinator:
            exchange.set_value(f"{label}/start", {"time": round(time.time() + delay, 3)})
        start_time = exchange.wait_for_value(f"{label}/start")["time"]
        meter = UsageMeter(self.machine.server)
        result = run_part(start_time)
        if not self.machine.is_node and "names" not in result:
            exchange.wait_for_value(f"{label}/end")
            result["usage"] = meter.read_usage()
        (options.output_directory / f"{label}.json").write_text(json.dumps(result))
        exchange.set_value(f"{label}/{options.host}", result)
        if not self.is_coordinator:
            return []
        results = exchange.wait_for_results(label, options.nodes)
        seconds = round(time.time() - start_time, 1)
        exchange.set_value(f"{label}/end", {})
        results += exchange.wait_for_results(label, options.tables)
        summary = summarize_results(label, results)
        summary[0]["seconds"] = seconds
        print(*map(json.dumps, summary), sep="\n", flush=True)
        self.failures += [f"{label} failed on {host}" for host in summary[0]["failed_hosts"]]
        return summary

    def run_phase(self, phase: Phase, plan: Plan, data_options: list[object]) -> None:
        rate, scale = phase.rate_share * plan.rate, self.options.time_scale
        fault_seconds = max(1.5, scale * phase.fault_seconds)
        interval = max(2 * fault_seconds, scale * phase.interval)

        def run_part(start_time: float) -> Json:
            arguments = [*data_options, *plan.mode_options, "--rate", rate]
            if phase.churn_share:
                arguments += ["--churn", phase.churn_share * rate]
            return self.machine.run_load(start_time, phase.faults, interval, *arguments, fault_seconds=fault_seconds)

        if summary := self.run_step(phase.label, run_part, self.options.opening_time):
            self.missed_goals += [f"{phase.label}: {text}" for text in list_missed_goals(phase, rate, summary)]

    def run_plan(self, plan: Plan) -> None:
        data_options = ["--actors", plan.actor_count, "--cold-bytes-per-actor", plan.cold_bytes_per_actor]
        data_options += ["--values", self.options.values]
        bulk_options = [*data_options, "--threads", BULK_THREAD_COUNT]
        steps = self.options.steps
        if "start" in steps:
            self.machine.start_server()
            if self.is_coordinator:
                self.machine.wait_until_healthy()
        if "load" in steps:
            summary = self.run_step("load", lambda _: self.machine.run_bench("--load-only", *bulk_options))
            if summary and summary[0]["seconds"] > plan.max_load_seconds:
                self.missed_goals.append(f"load: {summary[0]['seconds']} s; expected at most {plan.max_load_seconds}")
        for phase in plan.phases:
            if phase.label in steps:
                self.run_phase(phase, plan, data_options)
        if "verify" in steps:
            self.run_step("verify", lambda _: self.machine.run_bench("--verify-only", *bulk_options))
        if self.is_coordinator:
            is_verified = "verify" in steps and not self.failures
            verdict = {"verified": is_verified, "failures": self.failures, "missed_goals": self.missed_goals}
            print(json.dumps(verdict), flush=True)


def rehearse_locally(options: argparse.Namespace) -> int:
    """Returns the coordinator's exit status, after it has stopped every server."""
    with contextlib.ExitStack() as cleanup:
        processes = []
        for index, host in enumerate(options.nodes + options.tables):
            paths = {name: getattr(options, name) / str(index) for name in ("directory", "output_directory")}
            machine_options = argparse.Namespace(**(vars(options) | paths | {"host": host}))
            cleanup.callback(lambda values: Machine(values).stop_server(), machine_options)
            command = [sys.executable, "-m", "bench.scale", *sys.argv[1:], "--host", host]
            command += [f"--{name.replace('_', '-')}={path}" for name, path in paths.items()]
            processes.append(cleanup.enter_context(subprocess.Popen(command)))
            cleanup.callback(processes[-1].kill)
        return processes[0].wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plan", choices=PLANS)
    add_machine_options(parser)
    parser.set_defaults(zones=3)
    overrides = ("actor_count", "cold_bytes_per_actor", "rate")
    for name in overrides:
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, help="replaces the plan's value")
    parser.add_argument("--values", choices=["random", "json"], default="random", help="as in tillerkv bench")
    parser.add_argument("--time-scale", type=float, default=1, help="factor for the duration of each phase")
    parser.add_argument("--opening-time", type=float, default=20, help="seconds in which a phase's sessions open")
    parser.add_argument("--steps", nargs="+", help="of start, load, the plan's phases and verify; by default all")
    parser.add_argument("--run-name", default="1", help="separates the results of commands that use one cluster")
    options = parser.parse_args()
    steps = ["start", "load", *(phase.label for phase in PLANS[options.plan].phases), "verify"]
    options.steps = options.steps or steps
    if not set(options.steps) <= set(steps):
        parser.error(f"--steps accepts only {' '.join(steps)}")
    if not (options.cluster_id and options.tables and options.nodes):
        parser.error("--cluster-id, --tables and --nodes are required")
    if not options.host:
        sys.exit(rehearse_locally(options))
    values = {name: value for name in overrides if (value := getattr(options, name)) is not None}
    test = ScaleTest(options)
    test.run_plan(dataclasses.replace(PLANS[options.plan], **values))
    sys.exit(1 if test.failures else 0)


if __name__ == "__main__":
    main()
