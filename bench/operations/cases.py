"""The cases, in groups. Each group gets a new cluster for each interface."""

from collections.abc import Callable

from bench.operations.hardware import MEBIBYTE
from bench.operations.harness import Harness, Model
from bench.operations.job import Job, JobResult, Step

ROW_COUNT = 200_000
TRAFFIC_SECONDS = 1.5


def load_rows(harness: Harness, prefix: str, count: int) -> list[str]:
    """Writes 100-byte values under random keys, and returns the keys in ascending order."""
    keys = sorted(prefix + harness.draw_text(16) for _ in range(count))
    harness.load_steps([Step("set", [key, harness.draw_text(100)]) for key in keys])
    return keys


def make_scan(prefix: str, limit: int = 0, is_reverse: bool = False) -> Step:
    return Step("scan", [prefix, prefix + "~"], limit, is_reverse)


def make_reads(steps: list[Step], version: int = 0) -> Job:
    return Job([[step] for step in steps], "read", version=version)


def measure_values(harness: Harness) -> None:
    for size, count in ((8, 300), (1024, 300), (65_536, 100), (MEBIBYTE, 20)):
        keys = [f"value/{harness.draw_text(16)}" for _ in range(5 if harness.interface == "cli" else count)]
        writes = Job([[Step("set", [key, harness.draw_text(size)])] for key in keys])
        if harness.measure_case(f"set {size} B", writes):
            harness.measure_case(f"get {size} B", make_reads([Step("get", [key]) for key in keys]))


def measure_reads(harness: Harness) -> None:
    harness.flush_rows()
    keys = load_rows(harness, "row/", ROW_COUNT)
    old_snapshot, old_model = harness.database.snapshot(), Model(harness.model.rows)
    harness.load_steps([Step("set", [key, harness.draw_text(100)]) for key in keys[::2]])
    harness.load_steps([Step("set", [key, harness.draw_text(100)]) for key in keys[:100] * 1000])

    def measure_state(state: str, version: int, model: Model) -> None:
        sample = harness.random.sample
        cases = {
            f"get_many {size}": [Step("get_many", sample(keys, size)) for _ in range(count)]
            for size, count in ((1, 200), (100, 50), (100_000, 3))
        }
        cases["scan 100 overwritten"] = [make_scan("row/", 100)] * 50
        for direction, is_reverse in (("scan", False), ("reverse scan", True)):
            bounds = [["row/", key] if is_reverse else [key, "row/~"] for key in sample(keys, 200)]
            cases[f"{direction} 10"] = [Step("scan", arguments, 10, is_reverse) for arguments in bounds]
            cases[f"{direction} {ROW_COUNT}"] = [make_scan("row/", 0, is_reverse)] * 3
        for name, steps in cases.items():
            harness.measure_case(f"{name}, {state}", make_reads(steps, version), model=model)

    measure_state("unflushed", 0, harness.model)
    measure_state("unflushed, old", old_snapshot.version, old_model)
    harness.flush_rows()
    measure_state("flushed", 0, harness.model)
    measure_state("flushed, old", old_snapshot.version, old_model)


def measure_queues(harness: Harness) -> None:
    """Reads the head of queues from which ROW_COUNT rows have been consumed in three ways."""
    harness.flush_rows()
    queues = {name: load_rows(harness, f"{name}/", ROW_COUNT + 2000) for name in ("clear", "range", "stack")}
    harness.load_steps([Step("clear", [key]) for key in queues["clear"][:ROW_COUNT] + queues["stack"][-ROW_COUNT:]])
    bounds = queues["range"][: ROW_COUNT + 1 : 10]
    harness.load_steps([Step("clear_range", list(pair)) for pair in zip(bounds, bounds[1:])])
    for state in ("unflushed", "flushed"):
        if state == "flushed":
            harness.flush_rows()
        harness.model.sorted_keys = None
        for name in queues:
            scan = make_scan(f"{name}/", 1, name == "stack")
            keys = harness.model.list_keys(f"{name}/", f"{name}/~", 100, scan.is_reverse)
            harness.measure_case(f"peek after {name}, {state}", make_reads([scan] * 20))
            clears = [
                Step("clear_range", ["range/", key + "0"]) if name == "range" else Step("clear", [key]) for key in keys
            ]
            harness.measure_case(f"pop with {name}, {state}", Job([[scan, step] for step in clears]))
    for name in queues:
        harness.check_rows(f"{name}/")


def measure_trims(harness: Harness) -> None:
    """Appends to a log and clears it from its first key to a growing offset, with no scan."""
    value = harness.draw_text(100)
    transactions = [
        [Step("get", [f"log/{offset - 1:09}"]), Step("clear_range", ["log/", f"log/{offset:09}"])]
        + [Step("set", [f"log/{offset + index:09}", value]) for index in range(50)]
        for offset in range(50, 150_000, 50)
    ]
    harness.measure_case("append 50 rows and trim", Job(transactions))
    harness.check_rows("log/")


def measure_clears(harness: Harness) -> None:
    harness.flush_rows()
    keys = {prefix: load_rows(harness, prefix, ROW_COUNT) for prefix in ("flushed/", "unflushed/")}
    for state in ("unflushed", "flushed"):
        if state == "flushed":
            harness.flush_rows()
        prefix = f"{state}/"
        starts = harness.random.sample(range(ROW_COUNT - 3), 10_200)
        small = [Step("clear_range", [keys[prefix][start], keys[prefix][start + 3]]) for start in starts]
        cases = {
            "clear_range 3 rows": Job([[step] for step in small[:200]]),
            "1000 clear_range of 3 rows": Job([small[200 + index :: 10] for index in range(10)]),
            "scan among cleared ranges": make_reads([make_scan(prefix)] * 3),
            f"clear_range {ROW_COUNT} rows": Job([[Step("clear_range", [prefix, prefix + "~"])]]),
            "scan of a cleared range": make_reads([make_scan(prefix)] * 20),
        }
        for name, job in cases.items():
            harness.measure_case(f"{name}, {state}", job)
        harness.check_rows(prefix)


def make_traffic(step: Step, concurrency: int = 1) -> Job:
    return Job([[step]], concurrency=concurrency, duration=TRAFFIC_SECONDS)


def check_counter(harness: Harness, step: Step, results: list[JobResult]) -> None:
    value = harness.database.snapshot().get(step.arguments[0].encode()) or b""
    actual = int.from_bytes(value, "little") if step.operation == "add" else int(value or 0)
    if actual != (expected := sum(len(result.latencies) for result in results)):
        raise AssertionError(f"counter {step.arguments[0]} is {actual}, expected {expected}")


def measure_hot_keys(harness: Harness) -> None:
    """Job 0 of each contended case is unrelated traffic."""
    unrelated = make_traffic(Step("set", ["unrelated", "1"]))
    harness.measure_case("unrelated set alone", unrelated)
    step = Step("add", [harness.draw_text(16)])
    results = harness.measure_case("add, 256 concurrent", unrelated, make_traffic(step, 256))
    check_counter(harness, step, results[1:])
    for name, concurrency, delays_ms in (
        ("increment, 1 process", 1, [0]),
        ("increment, 4 processes of 16", 16, [0] * 4),
        ("increment, 2 fast and 1 slow process", 1, [0, 0, 10]),
    ):
        key = harness.draw_text(16)
        jobs = [make_traffic(Step("increment", [key], delay_ms), concurrency) for delay_ms in delays_ms]
        results = harness.measure_case(name, unrelated, *jobs)
        check_counter(harness, Step("increment", [key]), results[1:])


def measure_read_mostly(harness: Harness) -> None:
    keys = load_rows(harness, "row/", 20_000)
    reads = [[Step("get", [key])] for key in harness.random.sample(keys, len(keys))]
    for mode in ("run", "snapshot"):
        for concurrency in (1, 64):
            # The writer conflicts with the readers, and changes no value.
            writer = Job([[Step("set", [key, harness.model.rows[key]])] for key in keys], duration=1)
            reader = Job(reads, "run" if mode == "run" else "snapshot", concurrency, duration=1)
            harness.measure_case(f"read-only {mode}, {concurrency} concurrent", reader, writer)


def measure_large_transactions(harness: Harness) -> None:
    """Job 0 is small transactions, and job 1 is ten of nearly 10 MiB."""
    for size, count in ((1_040_000, 10), (80, 100_000)):
        steps = [Step("set", [f"large/{harness.draw_text(16)}", harness.draw_text(size)]) for _ in range(count)]
        small = Job([[Step("set", ["small", "1"])]], duration=0.5 if count == 10 else TRAFFIC_SECONDS)
        harness.measure_case(f"small beside {count} x {size} B", small, Job([steps] * 10))
    harness.check_rows("large/")


def measure_identities(harness: Harness) -> None:
    for name, job in (
        ("run, 512 concurrent", Job([], "run", 512)),
        ("session, 512 concurrent", Job([], "session", 512)),
        ("unacknowledged IDs, 1 concurrent", Job([], "owned_id", 1)),
        ("unacknowledged IDs, 512 concurrent", Job([], "owned_id", 512)),
    ):
        step = Step("add", [harness.draw_text(16)])
        job.transactions, job.duration, job.client_id = [[step]], TRAFFIC_SECONDS, harness.draw_text(16)
        check_counter(harness, step, harness.measure_case(name, job))


def measure_caches(harness: Harness) -> None:
    """Most of these cases need few messages, so they show the cost of the client itself."""
    keys = load_rows(harness, "row/", ROW_COUNT)
    harness.measure_case(f"iterate {ROW_COUNT}", make_reads([Step("iterate", ["row/", "row/~"])] * 5))
    reads = [Step("get", [key]) for key in harness.random.sample(keys, 10_000)]
    actions = [reads[index : index + 4] + [Step("set", [key, "1"]) for key in "ab"] for index in range(0, 4000, 4)]
    for name, job in (
        ("cached action, 1 concurrent", Job(actions, duration=TRAFFIC_SECONDS)),
        ("cached action, 32 concurrent", Job(actions, concurrency=32, duration=TRAFFIC_SECONDS)),
        (f"{len(reads)} cached gets", Job([reads] * 30)),
        (f"cached scan {ROW_COUNT}", Job([[make_scan("row/")]] * 9)),
    ):
        job.mode, job.client_id = "cached", harness.draw_text(16)
        harness.measure_case(name, job)


GROUPS: dict[str, Callable[[Harness], None]] = {
    "values": measure_values,
    "reads": measure_reads,
    "queues": measure_queues,
    "trims": measure_trims,
    "clears": measure_clears,
    "hot_keys": measure_hot_keys,
    "read_mostly": measure_read_mostly,
    "large": measure_large_transactions,
    "identities": measure_identities,
    "caches": measure_caches,
}
# Those with cases that are single commands.
COMMAND_GROUPS = {"values", "reads", "queues", "clears"}
