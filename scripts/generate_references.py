#!/usr/bin/python3
"""Writes docs/commands.md from the --help of build/release/tillerkv, and docs/metrics.md from the metrics in src."""

import collections
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
# Their defaults follow the machine's memory, and the pages must be equal on every machine.
MEMORY_OPTIONS = {"--conflict-memory-mib", "--max-cached-clients", "--row-cache-mib", "--write-buffer-mib"}
# The reference omits the options of these test tools.
TEST_COMMANDS = {"bench", "chaos", "test-cluster"}
MIN_COMMON_OPTION_COUNT = 10


def read_help(binary: Path, *command: str) -> str:
    return subprocess.check_output([binary, *command, "--help"], text=True)


def parse_entries(help_text: str, heading: str) -> Iterator[tuple[str, str]]:
    """Yields the signature and the description of each entry below `heading`. CLI11 starts the latter at column 30."""
    section = help_text.partition(f"\n{heading}:\n")[2].partition("\n\n")[0]
    for entry in re.findall(r"^  \S.*(?:\n {30}.*)*", section, re.MULTILINE):
        signature, description = entry.split("\n", 1) if "\n" in entry else (entry[:30], entry[30:])
        yield signature.strip(), " ".join(description.split())


def format_arguments(help_text: str) -> Iterator[str]:
    for signature, description in [*parse_entries(help_text, "Positionals"), *parse_entries(help_text, "Options")]:
        name = signature.split()[0]
        default = re.search(r"=(.+?)(?: REQUIRED| Needs:| Excludes:| \(Env:|$)", signature)
        if "REQUIRED" in signature:
            yield f"- `{name}` (required): {description}"
        elif default and name not in MEMORY_OPTIONS:
            yield f"- `{name}={default[1]}`: {description}"
        elif name != "-h,--help":
            yield f"- `{name}`: {description}"


def generate_command_reference(binary: Path) -> str:
    summaries = dict(parse_entries(read_help(binary), "Subcommands"))
    arguments = {name: list(format_arguments(read_help(binary, name))) for name in summaries}
    counts = collections.Counter(line for lines in arguments.values() for line in lines)
    common_options = [line for line, count in counts.items() if count >= MIN_COMMON_OPTION_COUNT]
    server_options = [line for line in arguments["node"] if line in arguments["table"] and line not in common_options]
    blocks = [
        "# Command reference",
        "`scripts/generate_references.py` generates this page. A value after `=` is the default. "
        "`tillerkv COMMAND --help` also shows ranges, and which options exclude each other.",
        "Most commands take these options:",
        "\n".join(common_options),
        "`node` and `table` both take these:",
        "\n".join(server_options),
    ]
    for name, summary in summaries.items():
        own_arguments = "\n".join(line for line in arguments[name] if line not in common_options + server_options)
        blocks += [f"## {name}", f"{summary}.", "See `--help`." if name in TEST_COMMANDS else own_arguments]
    return "\n\n".join(filter(None, blocks)) + "\n"


def generate_metric_reference() -> str:
    """Reads the source, because a server exports some metrics only in one role or after a failure."""
    pattern = r'(?:add_value\(|add_histogram\(|\{(?="node_))\s*"(\w+)",\s*"([^"]+\.)"'
    metrics = dict(match for path in (ROOT / "src").rglob("*.cpp") for match in re.findall(pattern, path.read_text()))
    return (
        "# Metric reference\n\n"
        "`scripts/generate_references.py` generates this page. Every name has the prefix `tillerkv_`. "
        "Only the leader exports those with `node_leader_`, and its counters start at 0 after each election.\n\n"
    ) + "".join(f"- `{name}`: {description}\n" for name, description in sorted(metrics.items()))


if __name__ == "__main__":
    (ROOT / "docs/commands.md").write_text(generate_command_reference(ROOT / "build/release/tillerkv"))
    (ROOT / "docs/metrics.md").write_text(generate_metric_reference())
