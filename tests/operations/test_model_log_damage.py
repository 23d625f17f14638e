"""Commits continue, and the change feed equals the model, while log damage alternates with lost disks and restarts."""

import shutil

from local_cluster import wait_until
from model_faults import LOG_FILES, SMALL_BUFFERS, damage_value, restart_server, scrub_cluster
from restore_support import COMBINERS, apply_mutation
from row_model import KEY_RANGE, TIMEOUT, open_model, shuffle_steps

VALUE_BYTES = 1000


def commit_and_damage_record(model, table):
    """Damages a record that others follow, after the last start of `table`, so that only the scrub finds it."""
    model.insert_rows(b"m/record-%d/" % model.version, 1, VALUE_BYTES)
    ((_, _, value),) = model.commits[model.version]
    model.commit_random_mutations()
    restart_server(model, table)
    wait_until(lambda: damage_value(table, LOG_FILES, value), "a segment with the record")


def convert_mutation(mutation):
    operands = {"set": [mutation.value], "clear": [], "clear_range": [mutation.end]}
    return mutation.type, mutation.key, *(operands | dict.fromkeys(COMBINERS, [mutation.delta]))[mutation.type]


def check_feed(model):
    versions = {"after_version": min(model.commits) - 1, "until_version": model.version}
    feed = model.db.read_changes(*KEY_RANGE, **versions, timeout=TIMEOUT)
    rows, states = {}, model.iterate_states()
    for change, (version, expected_rows) in zip(feed, states, strict=True):
        for mutation in change.mutations:
            apply_mutation(rows, change.version, *convert_mutation(mutation))
        assert (change.version, rows == expected_rows) == (version, True)


def test_repaired_log_replica_serves_its_records_after_loss_of_another_disk(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_BUFFERS, "--table-arg=--log-retention-mib=1000")
    tables = shuffle_steps(cluster.tables)
    with open_model(cluster, tmp_path) as model:
        model.insert_rows(b"m/rows/", 3000)
        for damaged_table, erased_table in zip(tables, tables[1:] + tables[:1]):
            commit_and_damage_record(model, damaged_table)
            model.commit_during_call(lambda: scrub_cluster(cluster))

            def erase_disk_and_restart_damaged_table():
                shutil.rmtree(erased_table.data_dir)
                damaged_table.stop_process()
                damaged_table.start_if_stopped()
                # The quorum needs `damaged_table`, which votes only if its log is intact.
                model.commit_random_mutations()
                check_feed(model)

            restart_server(model, erased_table, erase_disk_and_restart_damaged_table)
            model.check_newest_rows()
