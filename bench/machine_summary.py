"""Combines the results of all machines for one step of a benchmark."""

import statistics
from collections.abc import Iterable

from bench.failover import summarize_values
from bench.local_cluster import Json
from bench.machine import CLOCK_MARGIN_SECONDS

PART_FIELDS = (
    "p50_ms",
    "p99_ms",
    "p999_ms",
    "max_stall_ms",
    "long_stall_total_ms",
    "abort_ratio",
    "client_cpu_us_per_commit",
    "session_open_ms",
    "max_session_reopen_ms",
    "client_bytes_per_actor_at_end",
    "client_cpu_us_per_actor_second",
    "host_open_ms",
    "all_groups_owned_ms",
    "groups_balanced_ms",
    "first_minute_cache_miss_ratio",
    "warm_cache_miss_ratio",
    "active_actor_count",
    "not_owner_count",
)
SUMMED_FIELDS = ("commits_per_second", "error_count", "abandoned_count", "failed_count")
MARGIN_MS = 1000 * CLOCK_MARGIN_SECONDS


def summarize_fields(records: list[Json], fields: Iterable[str]) -> Json:
    return {
        field: {"median": statistics.median_high(values), "worst": max(values)}
        for field in fields
        if (values := [record[field] for record in records if record.get(field) is not None])
    }


def find_worst_value(faults: list[Json], field: str, offset: float = 0) -> float | None:
    values = [fault[field] for fault in faults]
    return None if None in values or not values else max(0.0, max(values) - offset)


def measure_fault(index: int, parts: list[Json]) -> Json:
    def is_failed(part: Json) -> bool:
        # An engine has no actors after its failure, unless it is an actor host.
        first_index = 0 if part["report"]["mode"] == "owner-leases" else index
        return any(first_index <= other_index <= index for other_index in part["injected_indexes"])

    survivors = [part["report"]["faults"][index] for part in parts if not is_failed(part)]
    values = {
        "stall_ms": find_worst_value(survivors, "first_second_stall_ms"),
        "surviving_recovery_ms": find_worst_value(survivors, "surviving_recovery_ms", MARGIN_MS),
    }
    mode = parts[0]["report"]["mode"]
    if mode not in ("owner-leases", "actor-hosts"):
        faults = [part["report"]["faults"][index] for part in parts]
        values["recovery_ms"] = find_worst_value(faults, "recovery_ms", MARGIN_MS)
    elif any(index in part["injected_indexes"][: 1 if mode == "owner-leases" else None] for part in parts):
        takeovers = [fault for fault in survivors if fault["actor_takeover_ms"] is not None]
        for field in ("lease_end_ms", "actor_takeover_ms"):
            values[field] = find_worst_value(takeovers, field, MARGIN_MS)
        if mode == "actor-hosts":
            values["player_wait_ms"] = find_worst_value(takeovers, "player_wait_ms")
            values["other_players_p99_ms"] = find_worst_value(survivors, "other_players_p99_ms")
    return values


def summarize_fault(name: str, results: list[Json]) -> Json:
    parts = [result for result in results if "faults" in result["report"]]
    faults = [
        measure_fault(index, parts)
        for index, fault_name in enumerate(parts[0]["names"])
        if fault_name == name and (name == "none" or any(index in result["injected_indexes"] for result in results))
    ]
    fields = dict.fromkeys(field for fault in faults for field in fault)
    series = {field: summarize_values([fault[field] for fault in faults if field in fault]) for field in fields}
    return {"fault": name, "count": len(faults)} | series


def summarize_results(label: str, results: list[Json]) -> list[Json]:
    """Returns the totals, the use of each role's machines, and one entry for each kind of fault."""
    summary: Json = {"label": label, "failed_hosts": [result["host"] for result in results if result["exit_status"]]}
    entries = [summary]
    for role in ("node", "table"):
        usages = [result["usage"] for result in results if result["role"] == role]
        fields = sorted({field for usage in usages for field in usage})
        entries.append({"usage": role} | summarize_fields([dict.fromkeys(fields, 0) | use for use in usages], fields))
    if differences := [result["report"]["differences"] for result in results if "differences" in result["report"]]:
        sums = {name: sum(part[name] for part in differences) % 2**64 for name in differences[0]}
        summary |= {"scanned_part_count": len(differences), "wrong_totals": [name for name in sums if sums[name]]}
    finish_times = sorted(result["finish_time"] for result in results if result["role"] == "node")
    summary["finish_lead_seconds"] = {
        name: round(finish_times[-1] - finish_times[int(share * (len(finish_times) - 1))], 1)
        for name, share in (("half", 0.5), ("90%", 0.9))
    }
    parts = [result for result in results if "faults" in result["report"]]
    if not parts:
        return entries
    reports = [part["report"] for part in parts]
    summary |= {"mode": reports[0]["mode"], "part_count": len(parts)}
    summary |= {field: round(sum(report[field] for report in reports)) for field in SUMMED_FIELDS}
    summary["lost_healthy_lease_count"] = sum(
        part["report"].get("lost_lease_count", 0) for part in parts if not part["injected_indexes"]
    )
    summary |= summarize_fields(reports, PART_FIELDS)
    return entries + [summarize_fault(name, results) for name in dict.fromkeys(parts[0]["names"])]
