"""Runs a whole test of size, from the start of the servers to a verdict.

`data` loads 3 TB, and holds 60,000 commits/s through leader failures and the losses of a table server and a zone.
`hosts` raises the load of 10,000,000 actors to 300,000 commits/s, holds it through such failures, and doubles it.
`engines` holds that rate with a session for each actor instead of actor hosts.

Run the same command on every machine, each with its own --host. It starts a server for each address in --tables and
--nodes that has this host name, and an engine beside each node. The machines exchange signals and results through the
cluster under test, and a phase starts when every engine is ready. The first node's machine prints the summaries and the
verdict, and every machine keeps them in summary.jsonl. All stop within a minute once an engine, its machine or the
cluster has failed for good. The clocks must agree within 100 ms. Without --host, this machine runs all addresses.

Except in such a rehearsal, the servers outlive the command, so --steps and a new --run-name repeat a part of the test.
"""

import argparse
import dataclasses
import json
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from bench.local_cluster import Json
from bench.machine import Machine, add_machine_options, get_host_name
from bench.machine_summary import summarize_results
from bench.machine_usage import UsageMeter
from bench.scale_exchange import Exchange, RunAborted
from bench.scale_plans import PLANS, Phase, Plan, list_missed_goals
from bench.scenarios import sleep_until

BULK_THREAD_COUNT = 8
# A table machine may have failed, which the cluster tolerates.
TABLE_RESULT_TIMEOUT_SECONDS = 20


class Participant:
    """Runs the plan for one address. That of the first node also coordinates the others."""

    def __init__(self, options: argparse.Namespace, exchange: Exchange) -> None:
        self.options = options
        self.machine = Machine(options)
        self.exchange = exchange
        self.is_coordinator = options.host == options.nodes[0]
        self.missed_goals: list[str] = []
        self.is_verified = False

    def wait_for_start_time(self, label: str) -> float:
        exchange = self.exchange
        if self.machine.is_node:
            exchange.set_value(f"ready/{label}/{self.options.host}", {})
        if self.is_coordinator:
            exchange.collect_values(f"ready/{label}/", self.options.nodes)
            exchange.publish_signal(f"start/{label}", {"time": round(time.time() + exchange.signal_delay, 3)})
        start_time: float = exchange.wait_for_signal(f"start/{label}")["time"]
        return start_time

    def run_step(self, label: str, run_part: Callable[[], Json]) -> list[Json]:
        """Returns the summary of all parts."""
        options, exchange = self.options, self.exchange
        meter = UsageMeter(self.machine.server)
        result = run_part()
        (options.output_directory / f"{label}.json").write_text(json.dumps(result))
        if result["exit_status"]:
            raise RunAborted(f"{label} failed on {options.host}: {result['report'].get('failures', 'see bench.log')}")
        if not self.machine.is_node and "names" not in result:
            exchange.wait_for_signal(f"end/{label}")
            result["usage"] = meter.read_usage()
        exchange.set_value(f"result/{label}/{options.host}", result)
        if self.is_coordinator:
            self.publish_summary(label)
        summary: list[Json] = exchange.wait_for_signal(f"summary/{label}")["entries"]
        self.record_entries(summary)
        return summary

    def publish_summary(self, label: str) -> None:
        options, exchange = self.options, self.exchange
        results = exchange.collect_values(f"result/{label}/", options.nodes)
        seconds = time.time() - exchange.wait_for_signal(f"start/{label}")["time"]
        exchange.publish_signal(f"end/{label}", {})
        table_results = exchange.collect_values(f"result/{label}/", options.tables, TABLE_RESULT_TIMEOUT_SECONDS)
        summary = summarize_results(label, results + table_results)
        summary[0] |= {"seconds": round(seconds, 1), "silent_table_count": len(options.tables) - len(table_results)}
        exchange.publish_signal(f"summary/{label}", {"entries": summary})

    def record_entries(self, entries: list[Json]) -> None:
        with (self.options.output_directory / "summary.jsonl").open("a") as file:
            for output in [file, sys.stdout] if self.is_coordinator else [file]:
                print(*map(json.dumps, entries), sep="\n", file=output, flush=True)

    def run_bulk_step(self, label: str, *arguments: object) -> Json:
        def run_part() -> Json:
            sleep_until(self.wait_for_start_time(label))
            return self.machine.run_bench(*arguments)

        return self.run_step(label, run_part)[0]

    def run_phase(self, phase: Phase, plan: Plan, data_options: list[object]) -> None:
        rate, phase = phase.rate_share * plan.rate, phase.scale_durations(self.options.time_scale)
        summary = self.run_step(
            phase.label,
            lambda: self.machine.run_load(
                f"{self.options.run_name}/{phase.label}",
                lambda: self.wait_for_start_time(phase.label),
                phase.faults,
                phase.interval,
                *data_options,
                *plan.mode_options,
                *("--rate", rate),
                *(("--churn", phase.churn_share * rate) if phase.churn_share else ()),
                get_fault_seconds=phase.get_fault_seconds,
            ),
        )
        self.missed_goals += [f"{phase.label}: {text}" for text in list_missed_goals(phase, rate, summary)]

    def run_steps(self, plan: Plan) -> None:
        options = self.options
        data_options = ["--actors", plan.actor_count, "--cold-bytes-per-actor", plan.cold_bytes_per_actor]
        data_options += ["--values", options.values]
        local_node_count = sum(get_host_name(node) == get_host_name(options.host) for node in options.nodes)
        bulk_options = [*data_options, "--threads", max(1, BULK_THREAD_COUNT // max(1, local_node_count))]
        if "start" in options.steps:
            self.machine.start_server()
            if self.is_coordinator:
                self.machine.wait_until_healthy()
        if "load" in options.steps:
            seconds = self.run_bulk_step("load", "--load-only", *bulk_options)["seconds"]
            if seconds > plan.max_load_seconds:
                self.missed_goals.append(f"load: {seconds} s; expected at most {plan.max_load_seconds}")
            if self.is_coordinator:
                self.machine.wait_until_balanced()
        for phase in plan.phases:
            if phase.label in options.steps:
                self.run_phase(phase, plan, data_options)
        if "verify" in options.steps:
            totals = self.run_bulk_step("verify", "--verify-only", "--partial-totals", *bulk_options)
            if totals["wrong_totals"] or totals["scanned_part_count"] != len(options.nodes):
                raise RunAborted(f"verify: {totals['scanned_part_count']} parts found wrong {totals['wrong_totals']}")
            self.is_verified = True

    def run_plan(self, plan: Plan) -> bool:
        """Returns whether all steps have succeeded."""
        failures = []
        try:
            self.run_steps(plan)
        except Exception as error:
            failures.append(self.exchange.abort_run(str(error) if isinstance(error, RunAborted) else repr(error)))
        self.record_entries([{"verified": self.is_verified, "failures": failures, "missed_goals": self.missed_goals}])
        return not failures


def run_participants(options: argparse.Namespace, plan: Plan) -> bool:
    addresses = [
        address for address in options.nodes + options.tables if options.host in (None, get_host_name(address))
    ]
    exchange = Exchange(options, addresses)
    participants = []
    for address in addresses:
        paths = {name: getattr(options, name) / address for name in ("directory", "output_directory")}
        participants.append(Participant(argparse.Namespace(**(vars(options) | paths | {"host": address})), exchange))

    def stop_benches() -> None:
        for participant in participants:
            participant.machine.stop_bench()

    try:
        with ThreadPoolExecutor(len(participants)) as executor, exchange.watch_run(handle_abort=stop_benches):
            return all(list(executor.map(lambda participant: participant.run_plan(plan), participants)))
    finally:
        for participant in participants if options.host is None else []:
            participant.machine.stop_server()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plan", choices=PLANS)
    add_machine_options(parser)
    parser.add_argument("--host", help="this machine's name in --tables or --nodes")
    parser.set_defaults(zones=3)
    overrides = ("actor_count", "cold_bytes_per_actor", "rate")
    for name in overrides:
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, help="replaces the plan's value")
    parser.add_argument("--values", choices=["random", "json"], default="random", help="as in tillerkv bench")
    parser.add_argument("--time-scale", type=float, default=1, help="factor for the duration of each phase")
    parser.add_argument("--steps", nargs="+", help="of start, load, the plan's phases and verify; by default all")
    parser.add_argument("--run-name", default="1", help="separates the results of commands that use one cluster")
    options = parser.parse_args()
    steps = ["start", "load", *(phase.label for phase in PLANS[options.plan].phases), "verify"]
    options.steps = options.steps or steps
    if not set(options.steps) <= set(steps):
        parser.error(f"--steps accepts only {' '.join(steps)}")
    if not (options.cluster_id and options.tables and options.nodes):
        parser.error("--cluster-id, --tables and --nodes are required")
    if options.host not in (None, *map(get_host_name, options.nodes + options.tables)):
        parser.error(f"no address in --tables or --nodes has the host name {options.host!r}")
    values = {name: value for name in overrides if (value := getattr(options, name)) is not None}
    sys.exit(0 if run_participants(options, dataclasses.replace(PLANS[options.plan], **values)) else 1)


if __name__ == "__main__":
    main()
