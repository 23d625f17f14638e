"""One replica with a damaged footer in an older table of level 0 starts, and is rebuilt."""

import signal
from pathlib import Path

from local_cluster import wait_until


def test_replica_with_damaged_level0_footer_is_rebuilt(cluster):
    table = cluster.tables[0]
    database_path = Path(table.data_dir, "rows/newest")

    def write_until_flushed():
        old_paths = set(database_path.glob("*.sst"))
        while not (new_paths := set(database_path.glob("*.sst")) - old_paths):
            cluster.write_row(100_000)
        return new_paths.pop()

    cluster.database.run(lambda transaction: [transaction.set(b"mail/%d" % index, b"") for index in range(100)])
    path = write_until_flushed()
    # More than 64 flushed rows, so the next table has a range tombstone.
    cluster.database.run(lambda transaction: transaction.clear_range(b"mail/", b"mail0"))
    write_until_flushed()
    table.stop_process(signal.SIGTERM)
    path.write_bytes(path.read_bytes()[:-1] + b"\0")
    # The store would otherwise repair the footer.
    for tail_path in database_path.glob("TAIL-*"):
        tail_path.unlink()
    table.start_if_stopped()
    wait_until(lambda: not table.is_running() or cluster.get_table_status(table)["state"] == "serving", "the rebuild")
    assert table.child.poll() is None
    cluster.check_recovery()
