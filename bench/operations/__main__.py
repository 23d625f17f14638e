"""Times every operation through the clients and the command line, and checks each answer."""

import argparse
import itertools
import random
import shlex
import tempfile
from pathlib import Path

from bench.local_cluster import DEFAULT_BINARY, start_cluster
from bench.operations.cases import COMMAND_GROUPS, GROUPS
from bench.operations.hardware import measure_hardware
from bench.operations.harness import Harness, print_header

INTERFACES = ["cpp", "python", "go", "dotnet", "cli"]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.operations", description=__doc__)
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=["cpp", "python", "cli"])
    parser.add_argument("--cases", default="", help="a regular expression that selects cases by name")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32), help="default: random")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="for the servers and the command line")
    parser.add_argument("--executor", type=Path, default=DEFAULT_BINARY.with_name("operations_executor"))
    parser.add_argument("--cluster", default="--nodes 3", help="options of `tillerkv cluster`")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        hardware = measure_hardware(Path(directory))
    print(f"seed {options.seed}; {hardware}")
    print_header()
    for group, interface in itertools.product(options.groups, options.interfaces):
        if interface == "cli" and group not in COMMAND_GROUPS:
            continue
        with tempfile.TemporaryDirectory() as directory:
            cluster_arguments = ["--table-arg=--write-buffer-mib=256", *shlex.split(options.cluster)]
            with start_cluster(options.binary, Path(directory), cluster_arguments) as cluster:
                harness = Harness(cluster, hardware, interface, options.executor, options.seed)
                harness.case_pattern = options.cases
                with harness.database:
                    GROUPS[group](harness)
                harness.check_leader()


if __name__ == "__main__":
    main()
