"""A random workload whose model knows the rows at every version, and the processes that a restore test runs."""

import concurrent.futures
import contextlib
import itertools
import random
import struct
import subprocess
import threading

import tillerkv
from local_cluster import wait_until
from test_backup import require_success
from test_import import write_file
from test_zones import FAST_MOVES

SHORT_LOG = ("--table-arg=--log-retention-mib=1", *FAST_MOVES)
IMPORTED_PREFIX = b"m/imported/"
OPERATIONS = ["set"] * 4 + ["add"] * 4 + ["clear", "clear_range", "set_max", "set_min", "stamp"]
COMBINERS = {"add": lambda old, new: (old + new + 2**63) % 2**64 - 2**63, "set_max": max, "set_min": min}


def apply_mutation(rows, version, operation, key, operand=None):
    if operation == "set":
        rows[key] = operand
    elif operation == "stamp":
        rows[key + struct.pack(">Q", version)] = operand
    elif operation == "clear":
        rows.pop(key, None)
    elif operation == "clear_range":
        for cleared_key in [other for other in rows if key <= other < operand]:
            del rows[cleared_key]
    elif key in rows:
        (number,) = struct.unpack("<q", rows[key][:8].ljust(8, b"\0"))
        rows[key] = struct.pack("<q", COMBINERS[operation](number, operand)) + rows[key][8:]
    else:
        rows[key] = struct.pack("<q", operand)


def draw_mutation(generator):
    index = generator.randrange(200)
    key = b"m/%03d" % index
    operation = generator.choice(OPERATIONS)
    if operation in ("set", "stamp"):
        return operation, key, generator.randbytes(generator.randrange(24))
    if operation == "clear_range":
        return operation, key, b"m/%03d" % (index + generator.randint(1, 6))
    if operation == "clear":
        return operation, key
    return operation, generator.choice([key, IMPORTED_PREFIX + b"0"]), generator.randint(-100, 100)


class Workload:
    """Writes to the keys that start with m/."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.commits = {}  # From each version to its mutations.
        self.versions = {}  # From each committed (client_id, sequence) to its version.
        self.seeds = itertools.count()

    def commit_until_stopped(self, db, seed, is_stopped):
        generator = random.Random(seed)
        for sequence in itertools.count(1):
            if is_stopped.wait(0.002):
                return
            mutations = [draw_mutation(generator) for _ in range(generator.randint(1, 4))]
            mutations.sort(key=lambda mutation: mutation[0] == "stamp")
            transaction = db.begin(allow_stale=True)
            for operation, key, *operands in mutations:
                if operation == "stamp":
                    transaction.set_versionstamped_key(key + bytes(8), len(key), *operands)
                else:
                    getattr(transaction, operation)(key, *operands)
            commit_id = (b"writer-%d" % seed, sequence)
            with contextlib.suppress(tillerkv.RangeReservedError):
                version = self.versions[commit_id] = transaction.commit(*commit_id, timeout=300)
                self.commits[version] = mutations

    @contextlib.contextmanager
    def run_writers(self):
        is_stopped = threading.Event()
        with tillerkv.connect(self.cluster.addresses) as db, concurrent.futures.ThreadPoolExecutor(4) as executor:
            self.writers = [
                executor.submit(self.commit_until_stopped, db, next(self.seeds), is_stopped) for _ in range(4)
            ]
            try:
                self.wait_for_commits()
                yield
            finally:
                is_stopped.set()
            for writer in self.writers:
                writer.result()

    def wait_for_commits(self, commit_count=200):
        """Returns a version that was committed during the call."""
        expected_count = len(self.commits) + commit_count

        def has_commits():
            for writer in self.writers:
                if writer.done():
                    writer.result()
            return len(self.commits) >= expected_count

        wait_until(has_commits, "the workload's commits", timeout=300)
        return max(list(self.commits))

    def import_rows(self, directory):
        """Returns the version of an import into a new prefix."""
        seed = next(self.seeds)
        prefix = IMPORTED_PREFIX + b"%d/" % seed
        rows = [(prefix + b"%d" % index, b"imported") for index in range(20)]
        path = write_file(directory / f"import-{seed}.jsonl", rows)
        version = require_success(self.cluster, "import", "--prefix", prefix.decode(), path)["version"]
        self.commits[version] = [("set", key, value) for key, value in rows]
        return version

    def compute_rows(self, version):
        rows = {}
        for commit_version in sorted(self.commits):
            for mutation in self.commits[commit_version] if commit_version <= version else ():
                apply_mutation(rows, commit_version, *mutation)
        return sorted(rows.items())

    def check_cluster(self, cluster, version):
        """Compares the rows of `cluster`, and the outcomes of the commits around `version`, with the model."""
        with tillerkv.connect(cluster.addresses) as db:
            assert db.snapshot().get_range(b"m/", b"m0") == self.compute_rows(version)
            for commit_id, commit_version in sorted(self.versions.items(), key=lambda item: abs(item[1] - version))[
                :16
            ]:
                assert db.get_outcome(*commit_id).version == (commit_version if commit_version <= version else None)


class BackgroundCommand(contextlib.AbstractContextManager):
    """A command that runs until the end of the block."""

    def __init__(self, cluster, *arguments):
        self.command = cluster.build_command(*arguments)
        self.start_process()

    def start_process(self):
        self.process = subprocess.Popen(self.command)

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def restart_process(self):
        assert self.process.poll() is None
        self.kill_process()
        self.start_process()

    def __exit__(self, *exception):
        self.kill_process()


def trim_log(cluster, version):
    """Writes until every log member has discarded the commit at `version`. Each trims at its own time."""
    last_index = max(table.get("last_index", 0) for table in cluster.wait_for_leader()["tables"])

    def is_trimmed():
        for _ in range(8):
            db.run(lambda transaction: transaction.set(b"padding", random.randbytes(1 << 20)))
        try:
            list(db.read_changes(b"", b"\xff", after_version=version - 1, until_version=version))
        except tillerkv.TransactionTooOldError:
            members = [table for table in cluster.get_status()["tables"] if table["log_role"] == "member"]
            return members and all(table.get("base_index", 0) >= last_index for table in members)

    with tillerkv.connect(cluster.addresses) as db:
        wait_until(is_trimmed, "the trimming of the log", timeout=300)
        db.run(lambda transaction: transaction.clear(b"padding"))
