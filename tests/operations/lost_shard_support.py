"""Clusters in which all replicas of a shard are dead."""

import contextlib
import itertools
import types

from archive_support import decode_text
from local_cluster import wait_until
from test_zones import FAST_MOVES, load_rows, run_successfully

MAX_SETUP_COUNT = 4


def kill_servers(cluster, names, dead_names=()):
    """Moves the log away from the table servers, and kills them. `dead_names` were killed earlier."""
    status = cluster.wait_for_leader() if dead_names else cluster.wait_until_healthy()
    roles = {table["name"]: table["log_role"] for table in status["tables"] if table["name"] not in dead_names}
    spare_names = [name for name, role in roles.items() if role == "none" and name not in names]
    for name in names:
        if roles[name] == "member":
            run_successfully(cluster, "replace-log", name, spare_names.pop())
    for table in cluster.tables:
        if table.get_option("--name") in names:
            table.stop_process()


@contextlib.contextmanager
def suspend_moves(cluster):
    """Yields the shards, whose replicas do not change during the block: no shard moves to a server in maintenance."""

    def list_settled_shards():
        shards = run_successfully(cluster, "shards")
        return None if any(shard["incoming"] for shard in shards) else shards

    names = [table.get_option("--name") for table in cluster.tables if table.is_running()]
    for name in names:
        run_successfully(cluster, "maintenance", name, "--duration", 3600)
    yield wait_until(list_settled_shards, "the end of the moves", timeout=120)
    for name in names:
        run_successfully(cluster, "maintenance", name, "--duration", 0)


def kill_shard_replicas(cluster, select_shard=lambda shards: shards[-1], dead_names=()):
    """Returns the shard that `select_shard` has selected. By default that is the last one, which has system rows."""
    with suspend_moves(cluster) as shards:
        shard = select_shard(shards)
        kill_servers(cluster, shard["replicas"], dead_names)
    return shard


def find_user_shard(shards):
    """Returns the first shard whose replicas are not those of any system row."""
    system_replicas = [set(shard["replicas"]) for shard in shards if shard["end"].startswith(r"\xff")]
    return next(shard for shard in shards if set(shard["replicas"]) not in system_replicas)


def is_first_dead_range(shards, names, begin, end):
    """Whether the rows that only the servers `names` hold start at `begin`, reach `end`, and include no system row."""
    dead_shards = [shard for shard in shards if set(shard["replicas"]) <= set(names)]
    if not dead_shards or any(shard["incoming"] or shard["end"].startswith(r"\xff") for shard in dead_shards):
        return False
    later_shards = shards[shards.index(dead_shards[0]) :]
    range_shards = itertools.takewhile(lambda shard: decode_text(shard["begin"]) < end, later_shards)
    return decode_text(dead_shards[0]["begin"]) == begin and all(shard in dead_shards for shard in range_shards)


def kill_user_shard(start_cluster, directory, prepare_key=lambda cluster, key: None, table_count=6):
    """Loads and backs up a cluster, calls `prepare_key` with the first key of a shard, and kills that shard's replicas.

    The leader may move the shard at any time before the kill. The set-up then starts again with a new cluster.
    """
    for index in range(MAX_SETUP_COUNT):
        cluster, backup = start_cluster("--tables", table_count, *FAST_MOVES), directory / f"backup-{index}"
        rows = load_rows(cluster)
        run_successfully(cluster, "backup", backup)
        shard = find_user_shard(run_successfully(cluster, "shards"))
        # A bound can have any bytes, and their escapes sort differently.
        begin = decode_text(shard["begin"])
        key = min(key for key in rows if key >= begin)
        result = prepare_key(cluster, key)
        kill_servers(cluster, shard["replicas"])
        if is_first_dead_range(run_successfully(cluster, "shards"), shard["replicas"], begin, key + b"0"):
            return types.SimpleNamespace(cluster=cluster, rows=rows, backup=backup, shard=shard, key=key, result=result)
    raise RuntimeError(f"the selected shard moved before the kill in each of {MAX_SETUP_COUNT} clusters")
