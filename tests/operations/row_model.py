"""A seeded, sequential workload of commits, imports and prefix restores, and the rows that it expects."""

import base64
import concurrent.futures
import contextlib
import itertools
import os
import random

import tillerkv
from local_cluster import wait_until
from restore_support import COMBINERS, apply_mutation
from test_backup import require_success
from test_import import write_file

SEED = int(os.environ.get("TILLERKV_TEST_SEED", 1))
TIMEOUT = 300
KEY_RANGE = (b"m/", b"m0")
# Values of at least this size are unique, so a test can find them in files.
UNIQUE_VALUE_BYTES = 32
VALUE_SIZES = (0, 8, UNIQUE_VALUE_BYTES, 200)


def shuffle_steps(steps):
    """Returns each of `steps` once. The order depends only on SEED."""
    return random.Random(SEED).sample(steps, len(steps))


def compare_rows(rows, expected_rows, description):
    assert expected_rows, f"{description}: the model has no row to compare"
    values, expected_values = dict(rows), dict(expected_rows)
    keys = sorted(key for key in values | expected_values if values.get(key) != expected_values.get(key))
    if keys:
        first_values = values.get(keys[0]), expected_values.get(keys[0])
        raise AssertionError(f"{description}: {len(keys)} keys differ; {keys[0]} (actual, expected): {first_values}")
    assert len(rows) == len(expected_rows), f"{description}: a key is repeated"


class RowModel:
    """The only writer of KEY_RANGE."""

    def __init__(self, cluster, db, directory):
        self.cluster, self.db, self.directory = cluster, db, directory
        self.generator = random.Random(SEED)
        self.rows = {}
        self.commits = {}  # From each version to its mutations, ascending.
        self.version = 0
        self.random_write_prefix = KEY_RANGE[0]
        self.import_numbers = itertools.count()

    def record_commit(self, version, mutations):
        assert version > self.version
        self.version, self.commits[version] = version, mutations
        for mutation in mutations:
            apply_mutation(self.rows, version, *mutation)

    def iterate_states(self):
        """Yields each version with its rows, in a dictionary that the next step modifies."""
        rows = {}
        for version, mutations in self.commits.items():
            for mutation in mutations:
                apply_mutation(rows, version, *mutation)
            yield version, rows

    def compute_rows(self, version):
        last_version = max(other for other in self.commits if other <= version)
        return next(sorted(rows.items()) for other, rows in self.iterate_states() if other == last_version)

    def draw_value(self, size):
        """Returns random characters. Up to half of a long value is a filler, so that its block is compressed."""
        random_size = min(size, max(size // 2, 8 + UNIQUE_VALUE_BYTES))
        return base64.b64encode(self.generator.randbytes(size))[:random_size].ljust(size, b"-")

    def draw_mutation(self, keys):
        operation = self.generator.choice(["set"] * 3 + ["clear"] * 3 + ["clear_range", *COMBINERS])
        index = self.generator.randrange(len(keys))
        if operation == "set":
            return operation, keys[index], self.draw_value(self.generator.choice(VALUE_SIZES))
        if operation == "clear":
            return operation, keys[index]
        if operation == "clear_range":
            return operation, keys[index], keys[min(index + 3, len(keys) - 1)] + b"\0"
        return operation, keys[index], self.generator.randint(-100, 100)

    def commit_mutations(self, mutations):
        transaction = self.db.begin(allow_stale=True)
        for operation, *arguments in mutations:
            getattr(transaction, operation)(*arguments)
        self.record_commit(transaction.commit(timeout=TIMEOUT), mutations)

    def commit_random_mutations(self, commit_count=10, keys=None):
        """Writes to `keys`, which are ascending; by default to the existing ones with `random_write_prefix`."""
        keys = keys or sorted(key for key in self.rows if key.startswith(self.random_write_prefix))
        for _ in range(commit_count):
            self.commit_mutations([self.draw_mutation(keys) for _ in range(self.generator.randint(1, 3))])

    def commit_during_call(self, function, keys=None, commit_count=50):
        """Returns the result of `function`. The fixed count keeps the workload independent of its duration."""
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            future = executor.submit(function)
            for _ in range(commit_count):
                self.commit_random_mutations(1, keys)
                concurrent.futures.wait([future], timeout=0.02)
            return future.result()

    def draw_rows(self, prefix, row_count, value_bytes):
        return [(prefix + b"%05d" % index, self.draw_value(value_bytes)) for index in range(row_count)]

    def insert_rows(self, prefix, row_count, value_bytes=UNIQUE_VALUE_BYTES):
        self.commit_mutations([("set", *row) for row in self.draw_rows(prefix, row_count, value_bytes)])

    def import_rows(self, part_row_counts, value_bytes=UNIQUE_VALUE_BYTES):
        """Imports a new prefix in parts with consecutive keys, and returns the keys of each part."""
        job = f"import-{next(self.import_numbers)}"
        rows = self.draw_rows(b"m/%s/" % job.encode(), sum(part_row_counts), value_bytes)
        offsets = itertools.accumulate(part_row_counts, initial=0)
        parts = [rows[begin:end] for begin, end in itertools.pairwise(offsets)]
        for index, part in enumerate(parts):
            options = ("--prefix", f"m/{job}/", "--job", job, "--part", f"{index}/{len(parts)}", "--timeout", TIMEOUT)
            result = require_success(self.cluster, "import", *options, write_file(self.directory / "part.jsonl", part))
        self.record_commit(result["version"], [("set", *row) for row in rows])
        return [[key for key, _ in part] for part in parts]

    def restore_prefix(self, target, prefix, version):
        """Rolls `prefix` back to `version`, which `target` must hold."""
        # A restore that finds no difference commits nothing.
        self.commit_mutations([("set", prefix + b"rolled-back", b"%d" % self.version)])
        options = ("--prefix", prefix.decode(), "--version", version, "--yes", "--force", "--timeout", TIMEOUT)
        result = require_success(self.cluster, "restore", target, *options)
        mutations = [("set", key, value) for key, value in self.compute_rows(version) if key.startswith(prefix)]
        self.record_commit(result["version"], [("clear_range", *tillerkv.get_prefix_range(prefix)), *mutations])

    def flush_rows(self):
        """Writes outside KEY_RANGE until all earlier commits are flushed. The cluster must have three table servers."""

        def list_indexes(field):
            return [table.get(field, 0) for table in self.cluster.get_status()["tables"]] or [0]

        def is_flushed():
            self.db.run(lambda transaction: transaction.set(b"padding", bytes(1 << 20)), timeout=TIMEOUT)
            self.db.run(lambda transaction: transaction.clear(b"padding"), timeout=TIMEOUT)
            return min(list_indexes("flushed_index")) >= last_index

        last_index = max(
            wait_until(lambda: all(indexes := list_indexes("last_index")) and indexes, "a status", TIMEOUT)
        )
        wait_until(is_flushed, "a flush", TIMEOUT)

    def open_snapshot(self):
        return self.db.snapshot(timeout=TIMEOUT)

    def check_snapshot(self, snapshot):
        rows = snapshot.get_range(*KEY_RANGE)
        compare_rows(rows, self.compute_rows(snapshot.version), f"the snapshot at version {snapshot.version}")

    def check_newest_rows(self):
        with self.open_snapshot() as snapshot:
            assert snapshot.version >= self.version
            self.check_snapshot(snapshot)


@contextlib.contextmanager
def open_model(cluster, directory):
    print(f"TILLERKV_TEST_SEED={SEED}")
    with tillerkv.connect(cluster.addresses) as db:
        try:
            yield RowModel(cluster, db, directory)
        except BaseException:
            print(cluster.get_status()["problems"])
            raise
