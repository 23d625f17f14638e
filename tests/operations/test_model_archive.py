"""An archive, its standby cluster and a restored cluster equal the model, while the writer and its files fail."""

import contextlib
import json

import tillerkv
from archive_support import decode_text, run_offline, scan_backup, start_archiver, wait_for_version
from local_cluster import wait_until
from model_faults import ROW_FILES, SMALL_BUFFERS, damage_value, restart_server, scrub_cluster
from restore_support import BackgroundCommand
from row_model import KEY_RANGE, TIMEOUT, compare_rows, open_model, shuffle_steps
from test_backup import read_rows, require_success


class ArchiveScenario:
    def __init__(self, model, standby, archive, stack):
        self.model, self.standby, self.archive, self.stack = model, standby, archive, stack
        self.start_writer()
        self.follower = stack.enter_context(BackgroundCommand(standby, "restore", archive, "--follow"))
        self.standby_db = stack.enter_context(tillerkv.connect(standby.addresses))

    def start_writer(self):
        """`ready` promises that the present state is restorable."""
        self.writer = self.stack.enter_context(start_archiver(self.model.cluster, self.archive))
        self.check_newest_version("at `ready`")

    def kill_writer(self):
        self.model.commit_random_mutations()
        self.writer.kill()
        self.writer.wait()
        self.model.commit_random_mutations()

    def import_rows_and_kill_writer(self):
        self.model.import_rows([200, 200])
        self.kill_writer()
        self.model.import_rows([200])
        self.start_writer()

    def restore_prefix_and_restart_follower(self):
        self.model.commit_random_mutations()
        wait_for_version(self.archive, version := self.model.version)
        self.model.commit_random_mutations()
        self.model.restore_prefix(self.archive, b"m/rows/001", version)
        self.follower.restart_process()

    def delete_archive_file(self):
        self.kill_writer()
        self.model.generator.choice(sorted(self.archive.glob("*.rows"))).unlink()
        self.start_writer()

    def repair_imported_block(self):
        ((key, *_),) = self.model.import_rows([200])
        table = self.model.generator.choice(self.model.cluster.tables)
        self.model.flush_rows()
        wait_until(lambda: damage_value(table, ROW_FILES, self.model.rows[key]), f"a row file with {key}", TIMEOUT)
        self.model.commit_during_call(lambda: scrub_cluster(self.model.cluster))

    def restart_leaders(self):
        standby_leader = self.standby.get_leader()
        standby_leader.stop_process()
        restart_server(self.model, self.model.cluster.get_leader())
        standby_leader.start_if_stopped()

    def check_newest_version(self, description):
        rows = scan_backup(self.archive, "--prefix", "m/")
        compare_rows(rows, sorted(self.model.rows.items()), f"the archive {description}")

    def check_earlier_versions(self):
        """A version in a gap may be refused."""
        for version in self.model.generator.sample(list(self.model.commits), 5):
            process = run_offline("scan", "--backup", self.archive, "--prefix", "m/", "--version", version)
            if process.returncode == 0:
                lines = map(json.loads, process.stdout.splitlines())
                rows = [(decode_text(line["key"]), decode_text(line["value"])) for line in lines]
                compare_rows(rows, self.model.compute_rows(version), f"the archive at version {version}")

    def is_standby_current(self):
        """Also checks that the standby cluster serves a past state of the model."""
        try:
            with self.standby_db.snapshot(allow_stale=True, timeout=5) as snapshot:
                rows = dict(snapshot.get_range(*KEY_RANGE))
        except tillerkv.Error:  # A load refuses reads, and its end discards the earlier versions.
            return False
        # The cluster is empty before the first load.
        assert not rows or any(rows == state for _, state in self.model.iterate_states())
        return rows == self.model.rows


def test_archive_standby_and_restore_equal_model_under_faults(start_cluster, tmp_path):
    source, standby, archive = start_cluster(*SMALL_BUFFERS), start_cluster(), tmp_path / "archive"
    with open_model(source, tmp_path) as model, contextlib.ExitStack() as stack:
        model.insert_rows(b"m/rows/", 1000)
        scenario = ArchiveScenario(model, standby, archive, stack)
        # The README's known issues cover a file that goes missing during the first load.
        wait_until(scenario.is_standby_current, "the first load", TIMEOUT)
        steps = [scenario.import_rows_and_kill_writer, scenario.restore_prefix_and_restart_follower]
        steps += [scenario.delete_archive_file, scenario.repair_imported_block, scenario.restart_leaders]
        for step in shuffle_steps(steps):
            print(step.__name__)
            step()
            model.commit_random_mutations()
            wait_until(scenario.is_standby_current, "the replay of all commits", TIMEOUT)
            wait_for_version(archive, model.version)
            scenario.check_newest_version(f"after {step.__name__}")
            scenario.check_earlier_versions()

        model.import_rows([200])
        model.commit_random_mutations()
        wait_for_version(archive, model.version)
        require_success(standby, "promote", "--timeout", TIMEOUT)
        compare_rows(read_rows(standby, *KEY_RANGE), sorted(model.rows.items()), "the promoted cluster")

    restored_cluster = start_cluster()
    require_success(restored_cluster, "restore", archive, "--timeout", TIMEOUT)
    compare_rows(read_rows(restored_cluster, *KEY_RANGE), sorted(model.rows.items()), "the restored cluster")
