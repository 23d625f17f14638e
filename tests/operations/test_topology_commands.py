"""`drain` and `replace-log` end with the true result, and the health of the servers is right afterwards."""

import contextlib
import select
import signal
import socket
import threading
import time

from local_cluster import wait_until
from monitoring_support import get_metrics, wait_for_readiness
from process_support import TIMEOUT_SECONDS
from test_health import get_table_status, run_command, run_extra_table, write_row

FRAME_HEADER_BYTES = 4


def connect_socket(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), timeout=TIMEOUT_SECONDS)


@contextlib.contextmanager
def record_connections(address, should_drop_reply=lambda: False, first_reply=None):
    """Yields the address of a proxy for `address`, and the bytes that each of its clients has sent.

    The first client receives `first_reply` instead of the server's bytes, if it is given.
    """
    requests = []

    def forward_connection(client):
        requests.append(bytearray())
        with client, connect_socket(address) as server, contextlib.suppress(ConnectionError):
            while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                if source is client:
                    requests[-1] += data
                elif first_reply and len(requests) == 1:
                    client.sendall(first_reply)
                    while client.recv(65536):
                        pass
                    return
                elif should_drop_reply():
                    return
                (server if source is client else client).sendall(data)

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                forward_connection(listener.accept()[0])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        thread = threading.Thread(target=accept_connections, daemon=True)
        thread.start()
        yield f"127.0.0.1:{listener.getsockname()[1]}", requests
        listener.shutdown(socket.SHUT_RDWR)
        thread.join()


def is_status_complete(stream):
    """Returns whether `stream`, which follows a preamble of 8 bytes, has a whole frame that lists table-3."""
    offset = 8
    while offset + FRAME_HEADER_BYTES <= len(stream):
        end = offset + FRAME_HEADER_BYTES + int.from_bytes(stream[offset : offset + 4], "little")
        if end <= len(stream) and b"table-3" in stream[offset:end]:
            return True
        offset = end
    return False


def start_cluster_without_move_target(start_cluster):
    """A drain of table-0 cannot complete, because its only possible successor is in maintenance."""
    cluster = start_cluster("--tables", 4)
    assert run_command(cluster, "maintenance", "table-3", "--duration", 3600).returncode == 0
    return cluster


def test_delayed_copy_of_drain_is_refused_after_its_cancellation(start_cluster):
    cluster = start_cluster_without_move_target(start_cluster)
    leader_address = cluster.wait_until_healthy()["leader"]["address"]
    write_row(cluster)
    with record_connections(leader_address) as (address, requests):
        assert run_command(cluster, "drain", "table-0", "--no-wait", "--addresses", address).returncode == 0
    assert run_command(cluster, "drain", "table-0", "--cancel").returncode == 0

    def is_copy_refused():
        with connect_socket(leader_address) as connection:
            connection.sendall(requests[-1][:8])
            received = connection.recv(8)
            connection.sendall(requests[-1][8:])
            while b"admin_sequence" not in received and (data := connection.recv(65536)):
                received += data
        assert get_table_status(cluster, cluster.tables[0])["state"] != "draining"
        return b"admin_sequence" in received

    wait_until(is_copy_refused, "the refusal of the copy")


def test_retry_of_drain_does_not_undo_its_cancellation(start_cluster):
    cluster = start_cluster_without_move_target(start_cluster)
    leader_address = cluster.wait_until_healthy()["leader"]["address"]
    write_row(cluster)
    cancellations = []

    def cancel_started_drain():
        if cancellations or b"table-0" not in requests[-1]:
            return False
        if get_table_status(cluster, cluster.tables[0])["state"] == "draining":
            cancellations.append(run_command(cluster, "drain", "table-0", "--cancel").returncode)
        return True

    with record_connections(leader_address, cancel_started_drain) as (address, requests):
        result = run_command(cluster, "drain", "table-0", "--no-wait", "--addresses", address, "--timeout", 60)
    assert cancellations == [0] and result.returncode == 3 and "superseded" in result.stderr
    assert get_table_status(cluster, cluster.tables[0])["state"] != "draining"


def test_drain_takes_no_admin_sequence_from_node_without_leader(start_cluster):
    cluster = start_cluster()
    cluster.wait_until_healthy()
    node_address = cluster.nodes[0].address
    for server in (*cluster.tables, *cluster.nodes):
        server.stop_process(signal.SIGKILL)
    cluster.nodes[0].start_if_stopped()
    wait_until(lambda: "follower" in run_command(cluster, "status").stdout, "the restart of the node")
    with record_connections(node_address) as (address, requests):
        result = run_command(cluster, "drain", "table-0", "--addresses", address, "--timeout", 1)
    assert "no_leader" in result.stderr
    assert not any(b"table-0" in request for request in requests)


def test_earlier_requests_do_not_supersede_drain_through_node_with_old_topology(start_cluster):
    cluster = start_cluster_without_move_target(start_cluster)
    leader_address = cluster.wait_until_healthy()["leader"]["address"]
    with record_connections(leader_address) as (address, requests):
        assert run_command(cluster, "drain", "table-0", "--cancel", "--addresses", address).returncode == 0
    # The command's first request is for the status. It may have abandoned a connection after its preamble.
    request = next(request for request in requests if len(request) > 8)
    with connect_socket(leader_address) as connection:
        connection.sendall(request[:8])
        old_status = connection.recv(8)
        connection.sendall(request[8:])
        while not is_status_complete(old_status):
            assert (data := connection.recv(65536)), "the node closed the connection before it sent a status"
            old_status += data
    for _ in range(3):
        assert run_command(cluster, "drain", "table-0", "--cancel").returncode == 0
    dropped_requests = []

    def drop_first_reply_to_drain():
        if dropped_requests or b"table-0" not in requests[-1]:
            return False
        dropped_requests.append(requests[-1])
        return True

    with record_connections(leader_address, drop_first_reply_to_drain, old_status) as (address, requests):
        result = run_command(cluster, "drain", "table-0", "--no-wait", "--addresses", address, "--timeout", 60)
    assert dropped_requests and result.returncode == 0, result.stderr


def test_replace_log_returns_through_slow_link(start_cluster):
    cluster = start_cluster("--tables", 4)
    leader_address = cluster.wait_until_healthy()["leader"]["address"]
    with record_connections(leader_address, lambda: time.sleep(0.3)) as (address, _):
        assert run_command(cluster, "replace-log", "table-0", "table-3", "--addresses", address).returncode == 0


def test_former_log_member_is_not_exported_as_member(start_cluster):
    cluster = start_cluster("--metrics", "--tables", 4)
    cluster.wait_until_healthy()
    wait_until(lambda: get_metrics(cluster.tables[0]).get("tillerkv_log_member") == 1, "the membership")
    assert run_command(cluster, "replace-log", "table-0", "table-3").returncode == 0
    wait_until(lambda: get_metrics(cluster.tables[0]).get("tillerkv_log_member") == 0, "the end of the membership")


def test_server_without_log_is_ready_after_its_only_seed_has_left(start_cluster):
    cluster = start_cluster("--metrics", "--nodes", 2, "--tables", 4, "--table-arg=--version-retention=1")
    seed = cluster.tables[0]
    cluster.wait_until_healthy()
    write_row(cluster)
    seed.argv[seed.argv.index("--tables") + 1] = seed.address
    with run_extra_table(cluster, "extra", 0) as table:
        wait_for_readiness(table, 200)
        for arguments in (["replace-log", "table-0", "table-3"], ["drain", "table-0"]):
            assert run_command(cluster, *arguments).returncode == 0
        for server in (seed, table):
            server.stop_process(signal.SIGTERM)
        table.start_if_stopped()
        wait_for_readiness(table, 200)
