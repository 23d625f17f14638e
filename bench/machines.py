"""Runs one machine's share of a benchmark on separate machines.

Run the same command on every machine, each with its own --host: `start`, then `load`, then any number of `run`.
Then collect the output directories in one place, and pass them to `summarize`. The clocks must agree within 100 ms.
"""

import argparse
import json
import sys

from bench.failover import FAULT_SECONDS
from bench.machine import FAULTS, Machine, add_machine_options, parse_address
from bench.machine_summary import summarize_results


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=("start", "load", "run", "verify", "stop", "summarize"))
    add_machine_options(parser)
    parser.add_argument("--host", type=parse_address, help="this machine, as it is named in --tables or --nodes")
    parser.add_argument("--label", help="names the results of a step; by default its name, and `run` for `summarize`")
    parser.add_argument("--start-time", type=float, help="Unix time at which the traffic of `run` starts")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=["none"])
    parser.add_argument("--count", type=int, default=20, help="faults of each kind")
    parser.add_argument("--interval", type=float, default=4.0, help="seconds from one fault to the next")
    parser.add_argument("--fault-duration", type=float, default=FAULT_SECONDS, help="seconds")
    options = parser.parse_args()
    if options.step == "start" and not options.cluster_id:
        parser.error("`start` requires --cluster-id")
    if options.step == "run" and not options.start_time:
        parser.error("`run` requires --start-time")
    if options.zones < 3 and any(name.startswith("zone") for name in options.faults):
        parser.error("a zone fault requires --zones 3 or more")
    return options


def main() -> None:
    options = parse_options()
    if options.step == "summarize":
        label = options.label or "run"
        results = [json.loads(path.read_text()) for path in options.output_directory.rglob(f"{label}.json")]
        return print(*map(json.dumps, summarize_results(label, results)), sep="\n")
    machine = Machine(options)
    if options.step in ("start", "stop"):
        return machine.start_server() if options.step == "start" else machine.stop_server()
    if options.step == "run":
        names = [name for name in options.faults for _ in range(options.count)]
        result = machine.run_load(
            str(options.start_time),
            lambda: options.start_time,
            names,
            options.interval,
            get_fault_seconds=lambda name: options.fault_duration,
        )
    else:
        result = machine.run_bench(f"--{options.step}-only")
    (options.output_directory / f"{options.label or options.step}.json").write_text(json.dumps(result))
    sys.exit(result["exit_status"])


if __name__ == "__main__":
    main()
