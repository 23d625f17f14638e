"""Every replica equals the model while block damage, repairs, imports, restores, restarts and copies alternate."""

import shutil

from local_cluster import wait_until
from model_faults import ROW_FILES, SMALL_BUFFERS, damage_value, restart_server, scrub_cluster
from replica_reader import ReadRefusedError, scan_replica
from row_model import KEY_RANGE, TIMEOUT, UNIQUE_VALUE_BYTES, compare_rows, open_model, shuffle_steps
from test_backup import require_success

# No mutation of the model writes a value of this size.
VALUE_BYTES = 2 * UNIQUE_VALUE_BYTES


def repair_row(model, table, key, written_keys):
    model.flush_rows()
    # Atomic operations change only the first 8 bytes, and may be stored apart from the value.
    wait_until(lambda: damage_value(table, ROW_FILES, model.rows[key][8:]), f"a row file with {key}", TIMEOUT)
    model.commit_during_call(lambda: scrub_cluster(model.cluster), written_keys)


def damage_row_beside_writes(model, table):
    keys = sorted(model.rows)
    index = model.generator.choice([index for index, key in enumerate(keys) if len(model.rows[key]) == VALUE_BYTES])
    repair_row(model, table, keys[index], keys[max(index - 40, 0) : index + 40])


def damage_whole_imported_file(model, table):
    first_keys, (key,), _ = model.import_rows([500, 1, 500], VALUE_BYTES)
    repair_row(model, table, key, first_keys)


def damage_restored_row(model, table):
    backup = model.directory / f"backup-{model.version}"
    version = require_success(model.cluster, "backup", backup)["backup_version"]
    model.commit_random_mutations()
    model.restore_prefix(backup, b"m/rows/", version)
    keys = sorted(key for key, value in model.rows.items() if key.startswith(b"m/rows/") and len(value) == VALUE_BYTES)
    repair_row(model, table, keys[-1], keys)


def restart_table(model, table):
    restart_server(model, table)


def erase_rows(model, table):
    restart_server(model, table, lambda: shutil.rmtree(f"{table.data_dir}/rows"))


def compare_replica(model, table, snapshot):
    """Returns whether `table` served the version of `snapshot`."""
    try:
        rows = scan_replica(table, snapshot.version, *KEY_RANGE)
    except ReadRefusedError:
        return False
    compare_rows(rows, model.compute_rows(snapshot.version), f"{table.address} at version {snapshot.version}")
    return True


def check_replicas(model, old_snapshot):
    """Each replica must serve the newest version. It may refuse an older one, whose history was damaged or erased."""

    def compare_newest_version(table):
        with model.open_snapshot() as newest_snapshot:
            return compare_replica(model, table, newest_snapshot)

    with model.open_snapshot() as new_snapshot:
        # The snapshots are then read from the history, before any scan has loaded the row cache.
        model.commit_random_mutations()
        model.flush_rows()
        for snapshot in (new_snapshot, old_snapshot):
            for table in model.cluster.tables:
                compare_replica(model, table, snapshot)
            model.check_snapshot(snapshot)
    for table in model.cluster.tables:
        wait_until(lambda: compare_newest_version(table), f"a scan of {table.address}", TIMEOUT)


def test_replicas_equal_model_under_damage_imports_and_restarts(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_BUFFERS, "--table-arg=--log-retention-mib=1")
    steps = [damage_row_beside_writes, damage_whole_imported_file, damage_restored_row, restart_table, erase_rows]
    with open_model(cluster, tmp_path) as model:
        model.insert_rows(b"m/rows/", 3000, VALUE_BYTES)
        for step, table in zip(shuffle_steps(steps), shuffle_steps(cluster.tables * 2)):
            print(step.__name__, table.address)
            model.flush_rows()
            with model.open_snapshot() as old_snapshot:
                step(model, table)
                check_replicas(model, old_snapshot)
