"""Signals, restarts and clock steps under load."""

import os
import select
import signal
import subprocess

from local_cluster import wait_until

# The limit of promise P5.
FAILOVER_TIMEOUT = 10


def test_commits_resume_after_leader_is_killed_or_paused(cluster):
    with cluster.run_load():
        leader = cluster.get_leader()
        leader.stop_process()
        cluster.write_row(timeout=FAILOVER_TIMEOUT)
        leader.start_if_stopped()
        epoch = cluster.wait_until_healthy()["leader"]["epoch"]

        leader = cluster.get_leader()
        leader.send_signal(signal.SIGSTOP)
        wait_until(lambda: (cluster.get_status()["leader"] or {"epoch": 0})["epoch"] > epoch, "a new epoch")
        cluster.write_row(timeout=FAILOVER_TIMEOUT)
        leader.send_signal(signal.SIGCONT)
    cluster.check_recovery()


def test_memory_holder_keeps_no_socket_and_exits_with_its_server(cluster):
    node = cluster.nodes[0]
    holder_pid = int(subprocess.check_output(["pgrep", "--parent", str(node.pid), "--exact", "memory-holder"]))
    assert os.listdir(f"/proc/{holder_pid}/fd") == ["0"]
    with open(os.pidfd_open(holder_pid)) as holder:
        assert not select.select([holder], [], [], 0)[0]
        node.stop_process()
        assert select.select([holder], [], [], 60)[0]


def test_commits_continue_while_each_table_is_killed(cluster):
    with cluster.run_load():
        for table in cluster.tables:
            table.stop_process()
            cluster.write_row(timeout=FAILOVER_TIMEOUT)
            table.start_if_stopped()
            cluster.wait_until_healthy()
    cluster.check_recovery()


def test_all_processes_restart_with_and_without_markers(cluster):
    with cluster.run_load():
        for is_reboot in (False, True):
            for server in cluster.servers:
                server.send_signal(signal.SIGKILL)
            wait_until(lambda: not any(server.is_running() for server in cluster.servers), "exit of all servers")
            for table in cluster.tables if is_reboot else []:
                cluster.reset_marker(table)
            for server in cluster.servers:
                server.start_if_stopped()
            cluster.write_row()
            cluster.wait_until_healthy()
    cluster.check_recovery()
    for table in cluster.tables:
        recoveries = [line for line in table.log_path.read_text().splitlines() if "log recovered" in line]
        assert ["is_verified=true" in line for line in recoveries] == [True, False]


def test_wall_clock_steps_do_not_affect_versions_or_failover(cluster):
    """F15."""
    directories = {server.address: cluster.load_shim(server) for server in [*cluster.nodes, cluster.tables[0]]}

    def set_offset(server, seconds):
        link = directories[server.address] / "clock-offset.tmp"
        link.symlink_to(str(seconds))
        link.replace(link.with_suffix(""))

    with cluster.run_load():
        transaction = cluster.database.begin()
        transaction.set(b"clock", b"first")
        version = transaction.commit(client_id=b"clock", sequence=1)
        leader = cluster.get_leader()
        follower = next(node for node in cluster.nodes if node is not leader)
        with cluster.database.snapshot() as snapshot:
            cluster.database.run(lambda tx: tx.set(b"clock", b"second"))
            for server in (leader, follower, cluster.tables[0]):
                for offset in (3600, -3600):
                    set_offset(server, offset)
                    cluster.wait_for_commits()
            assert snapshot.get(b"clock") == b"first"
        leader.stop_process()
        transaction = cluster.database.begin(timeout=FAILOVER_TIMEOUT)
        transaction.set(b"clock", b"third")
        assert transaction.commit(timeout=FAILOVER_TIMEOUT) > version
        assert cluster.database.get_outcome(b"clock", 1).version == version
        leader.start_if_stopped()
    # The timestamp of a restart shows that the clock did step back.
    cluster.tables[0].stop_process()
    cluster.tables[0].start_if_stopped()
    cluster.check_recovery()
    timestamps = [line[:19] for line in cluster.tables[0].log_path.read_text().splitlines() if "log recovered" in line]
    assert timestamps[-1] < timestamps[0]
