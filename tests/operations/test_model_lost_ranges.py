"""Lost ranges refuse reads, other keys equal the model, and a refill returns every commit and prefix restore."""

import tillerkv
from archive_support import decode_text
from local_cluster import wait_until
from lost_shard_support import kill_shard_replicas
from model_faults import ROW_FILES, SMALL_BUFFERS, damage_value, restart_server, scrub_cluster
from row_model import TIMEOUT, open_model, shuffle_steps
from test_backup import require_success
from test_zones import run_successfully

VALUE_BYTES = 20_000


def find_shard(shards, key):
    return [shard for shard in shards if decode_text(shard["begin"]) <= key][-1]


def repair_block(model, key, backup, backup_version):
    model.commit_mutations([("set", key, value := model.draw_value(VALUE_BYTES))])

    def fill_write_buffer_and_damage_row():
        model.commit_mutations([("set", key + b"/padding", bytes(1 << 20))])
        model.commit_mutations([("clear", key + b"/padding")])
        return any(damage_value(table, ROW_FILES, value) for table in shuffle_steps(model.cluster.tables))

    wait_until(fill_write_buffer_and_damage_row, f"a row file with {key}", TIMEOUT)
    model.commit_during_call(lambda: scrub_cluster(model.cluster))


def restore_prefix(model, key, backup, backup_version):
    model.restore_prefix(backup, key[:-1], backup_version)


def restart_table(model, key, backup, backup_version):
    restart_server(model, model.generator.choice(model.cluster.tables))


def check_rows_during_loss(model, keys):
    """Returns the lost ones among `keys`."""
    lost_keys = []
    with model.open_snapshot() as snapshot:
        for key in keys:
            try:
                assert snapshot.get(key) == model.rows.get(key), key
            except tillerkv.RangeLostError:
                lost_keys.append(key)
    return lost_keys


def test_refill_equals_model_after_repair_prefix_restore_and_restarts(start_cluster, tmp_path):
    cluster, backup = start_cluster("--tables", 6, *SMALL_BUFFERS), tmp_path / "backup"
    with open_model(cluster, tmp_path) as model:
        model.insert_rows(b"m/rows/", 500)
        # An import of this size is placed on all servers.
        (keys,) = model.import_rows([2500], VALUE_BYTES)
        lost_key = model.generator.choice(keys)
        backup_version = require_success(cluster, "backup", backup)["backup_version"]
        for step in shuffle_steps([repair_block, restore_prefix, restart_table]):
            print(step.__name__)
            model.commit_random_mutations(keys=[key for key in keys if key.startswith(lost_key[:-2])])
            step(model, lost_key, backup, backup_version)
        model.check_newest_rows()

        shard = kill_shard_replicas(cluster, lambda shards: find_shard(shards, lost_key))
        for name in shard["replicas"]:
            run_successfully(cluster, "drain", name, "--force")
        assert lost_key in check_rows_during_loss(model, [lost_key, *keys[::50]])
        leader = cluster.get_leader()
        leader.stop_process()
        leader.start_if_stopped()
        assert lost_key in check_rows_during_loss(model, [lost_key, *keys[::50]])

        # The backup and the live log hold every commit, so --force must omit none.
        require_success(cluster, "restore", backup, "--lost-shards", "--force", "--timeout", TIMEOUT)
        model.check_newest_rows()
        model.commit_random_mutations()
        restart_server(model, model.generator.choice([table for table in cluster.tables if table.is_running()]))
        scrub_cluster(cluster)
        model.check_newest_rows()
