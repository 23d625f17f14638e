"""Overlapping purges remove the erased values, and no other row, during imports, file damage and restarts."""

import concurrent.futures
import contextlib
import os
import pathlib

import tillerkv
from local_cluster import wait_until
from model_faults import ROW_FILES, SMALL_BUFFERS, damage_value, list_value_fragments, restart_server, scrub_cluster
from row_model import KEY_RANGE, TIMEOUT, compare_rows, open_model, shuffle_steps
from test_backup import require_success
from test_import import write_file

VALUE_BYTES = 100


def list_files_with_values(cluster, values):
    # Atomic operations change the first 8 bytes.
    fragments = [fragment for value in values for fragment in list_value_fragments(value[8:])]
    paths = []
    for table in cluster.tables:
        for directory, _, names in os.walk(table.data_dir):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    content = pathlib.Path(directory, name).read_bytes().rstrip(b"\0")
                    if any(fragment in content for fragment in fragments):
                        paths.append(f"{directory}/{name}")
    return paths


def import_rows(model, rows, prefix):
    path = write_file(model.directory / "player.jsonl", rows)
    result = require_success(model.cluster, "import", "--prefix", prefix.decode(), path, "--timeout", TIMEOUT)
    model.record_commit(result["version"], [("set", *row) for row in rows])


def commit_rows_and_restart_table(model, table, rows, prefix):
    model.commit_mutations([("set", *row) for row in rows])
    restart_server(model, table)


def commit_rows_and_restart_leader(model, table, rows, prefix):
    model.commit_mutations([("set", *row) for row in rows])
    restart_server(model, model.cluster.get_leader())


def import_rows_and_repair_block(model, table, rows, prefix):
    import_rows(model, rows, prefix)
    model.flush_rows()
    wait_until(lambda: damage_value(table, ROW_FILES, rows[0][1]), "a row file with the imported rows", TIMEOUT)
    model.commit_during_call(lambda: scrub_cluster(model.cluster))


def import_rows_after_damage_of_staged_file(model, table, rows, prefix):
    def truncate_staged_files():
        for path in pathlib.Path(table.data_dir).glob("rows/staged/*.staged"):
            os.truncate(path, path.stat().st_size - 1)

    arguments = ("import", "--prefix", prefix.decode(), "--job", "aborted", "--timeout", TIMEOUT)
    require_success(model.cluster, *arguments, "--part", "0/2", write_file(model.directory / "player.jsonl", rows))
    restart_server(model, table, truncate_staged_files)
    require_success(model.cluster, *arguments, "--abort")
    import_rows(model, rows, prefix)


def purge_values(cluster, prefix, values):
    require_success(cluster, "purge", "--prefix", prefix.decode(), "--timeout", TIMEOUT)
    assert list_files_with_values(cluster, values) == []


def check_rows_without_pin(model):
    """A snapshot that stays open for 100 ms would delay the running purges by the 60 s of its pin."""
    rows = model.db.run(lambda transaction: transaction.get_range(*KEY_RANGE), timeout=TIMEOUT)
    compare_rows(rows, sorted(model.rows.items()), "the newest version")


def test_purges_remove_only_erased_values_under_damage_imports_and_restarts(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_BUFFERS, "--table-arg=--version-retention=2")
    steps = [commit_rows_and_restart_table, commit_rows_and_restart_leader]
    steps += [import_rows_and_repair_block, import_rows_after_damage_of_staged_file]
    with open_model(cluster, tmp_path) as model, concurrent.futures.ThreadPoolExecutor(len(steps)) as executor:
        # The model's other rows are on both sides of the players, and share blocks with them.
        model.insert_rows(b"m/a/", 3000)
        model.insert_rows(b"m/z/", 500)
        model.random_write_prefix = b"m/a/"
        purges = []
        for index, (step, table) in enumerate(zip(shuffle_steps(steps), shuffle_steps(cluster.tables * 2))):
            print(step.__name__, table.address)
            prefix = b"m/player/%d/" % index
            rows = model.draw_rows(prefix, 3, VALUE_BYTES)
            values = [value for _, value in rows]
            step(model, table, rows, prefix)
            model.flush_rows()
            for value in values:
                wait_until(lambda: ".sst" in str(list_files_with_values(cluster, [value])), "a row file with the value")
            model.commit_mutations([("clear_range", *tillerkv.get_prefix_range(prefix)), ("set", rows[0][0], b"")])
            purges.append(executor.submit(purge_values, cluster, prefix, values))
            check_rows_without_pin(model)
        model.commit_during_call(lambda: [purge.result() for purge in purges])
        for table in cluster.tables:
            restart_server(model, table)
        scrub_cluster(cluster)
        model.check_newest_rows()
