"""The phases and goals of the tests of `bench.scale`."""

import dataclasses

from bench.failover import FAULT_SECONDS
from bench.local_cluster import Json

MIN_HELD_RATE_SHARE = 0.95


@dataclasses.dataclass(frozen=True)
class Phase:
    label: str
    faults: list[str]
    interval: float  # Seconds from one fault to the next.
    zone_fault_seconds: float = FAULT_SECONDS
    rate_share: float = 1  # Above 1, the cluster need not hold the rate.
    churn_share: float = 0  # Of the actions, after which their actor is deactivated.
    goals_ms: dict[str, dict[str, float]] = dataclasses.field(
        default_factory=dict
    )  # For the median fault of each name.

    def get_fault_seconds(self, name: str) -> float:
        return self.zone_fault_seconds if name.startswith("zone") else FAULT_SECONDS

    def scale_durations(self, factor: float) -> "Phase":
        zone_fault_seconds = max(FAULT_SECONDS, factor * self.zone_fault_seconds)
        interval = max(zone_fault_seconds + FAULT_SECONDS, factor * self.interval)
        return dataclasses.replace(self, interval=interval, zone_fault_seconds=zone_fault_seconds)


@dataclasses.dataclass(frozen=True)
class Plan:
    actor_count: int
    cold_bytes_per_actor: int
    rate: int
    mode_options: tuple[str, ...]
    phases: list[Phase]
    max_load_seconds: float = 600


LEADER_GOALS_MS: dict[str, float] = {"stall_ms": 100, "player_wait_ms": 750}
PLANS = {
    "data": Plan(
        actor_count=2_000_000,
        cold_bytes_per_actor=1_500_000,
        rate=60_000,
        mode_options=("--cached-sessions", "--threads=1"),
        phases=[
            Phase("steady", ["none"] * 6, interval=20),
            Phase("leader", ["leader_paused"] * 5, interval=24, goals_ms={"leader_paused": {"stall_ms": 90}}),
            Phase("zone", ["zone_paused"], 120, zone_fault_seconds=45, goals_ms={"zone_paused": {"stall_ms": 150}}),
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
            Phase("two-thirds", ["none"] * 3, interval=10, rate_share=2 / 3),
            Phase("steady", ["none"] * 3, interval=10),
            Phase("churn", ["none"] * 3, interval=10, churn_share=0.1),
            Phase(
                "faults",
                ["none"] * 2
                + ["leader_sigkill", "leader_paused"] * 5
                + ["leader_and_standbys_killed", "zone_paused", "table_lost"],
                interval=20,
                zone_fault_seconds=10,
                goals_ms={
                    "leader_sigkill": LEADER_GOALS_MS,
                    "leader_paused": LEADER_GOALS_MS,
                    "leader_and_standbys_killed": {"player_wait_ms": 900, "other_players_p99_ms": 300},
                    "zone_paused": {"player_wait_ms": 1500},
                },
            ),
            Phase("overload", ["none"] * 3, interval=10, rate_share=2),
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
            Phase(
                "leader",
                ["leader_paused"] * 5,
                60,
                goals_ms={"leader_paused": {"stall_ms": 100, "actor_takeover_ms": 1000}},
            ),
            Phase(
                "zone",
                ["zone_paused"],
                60,
                zone_fault_seconds=30,
                goals_ms={"zone_paused": {"actor_takeover_ms": 15_000}},
            ),
        ],
    ),
}


def list_missed_goals(phase: Phase, rate: float, summary: list[Json]) -> list[str]:
    totals = summary[0]
    missed = []
    if phase.rate_share <= 1:
        if totals["commits_per_second"] < MIN_HELD_RATE_SHARE * rate:
            missed.append(f"commits_per_second is {totals['commits_per_second']}; expected {rate:.0f}")
        if totals["abandoned_count"]:
            missed.append(f"abandoned_count is {totals['abandoned_count']}")
    if totals["lost_healthy_lease_count"]:
        missed.append(f"lost_healthy_lease_count is {totals['lost_healthy_lease_count']}")
    for fault in (entry for entry in summary if "fault" in entry):
        name = fault["fault"]
        if fault["count"] != phase.faults.count(name):
            missed.append(f"{fault['count']} of {phase.faults.count(name)} faults {name} were injected")
        for field, limit in phase.goals_ms.get(name, {}).items():
            median = fault.get(field, {}).get("median")
            if median is None or median > limit:
                missed.append(f"{field} of {name} is {median}; expected at most {limit}")
    return missed
