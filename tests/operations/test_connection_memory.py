"""The memory that many connections together take at a node."""

import contextlib
import socket
import struct

import pytest

import tillerkv

MEBIBYTE = 2**20
PREAMBLE = struct.pack("<4sHBB", b"TLKV", 3, 1, 0)
HELLO = b"\x82\x01\x04\x28\xe0\xd4\x03"  # With idle_timeout_ms=60000.


def get_resident_bytes(server):
    with open(f"/proc/{server.pid}/status") as status:
        return next(1024 * int(line.split()[1]) for line in status if line.startswith("VmRSS:"))


def test_incomplete_frames_of_many_connections_share_a_limit(start_cluster):
    node = start_cluster().nodes[0]
    host, port = node.address.split(":")
    payload = PREAMBLE + struct.pack("<I", len(HELLO)) + HELLO + struct.pack("<I", 33 * MEBIBYTE) + bytes(32 * MEBIBYTE)
    initial_bytes = get_resident_bytes(node)
    with contextlib.ExitStack() as connections:
        for _ in range(24):
            with contextlib.suppress(OSError):
                connections.enter_context(socket.create_connection((host, int(port)), timeout=5)).sendall(payload)
        assert get_resident_bytes(node) - initial_bytes < 512 * MEBIBYTE


def send_on_connections(connections, node, frames, connection_count):
    """Sends `frames` on new connections, which stay open until the ExitStack `connections` ends."""
    host, port = node.address.split(":")
    payload = PREAMBLE + struct.pack("<I", len(HELLO)) + HELLO + frames
    for _ in range(connection_count):
        with contextlib.suppress(ConnectionError):
            connections.enter_context(socket.create_connection((host, int(port)), timeout=60)).sendall(payload)


@pytest.mark.parametrize("frame_mebibytes", [1, 32])
def test_incomplete_frames_do_not_block_large_commit(start_cluster, frame_mebibytes):
    cluster = start_cluster("--nodes", 1)
    frame_bytes = frame_mebibytes * MEBIBYTE

    def write_rows(transaction):
        for index in range(8):
            transaction.set(b"row/%d" % index, bytes(MEBIBYTE))

    with contextlib.ExitStack() as connections, tillerkv.connect(cluster.addresses) as db:
        incomplete_frame = struct.pack("<I", frame_bytes + 1) + bytes(frame_bytes)
        send_on_connections(connections, cluster.nodes[0], incomplete_frame, 320 // frame_mebibytes)
        db.run(write_rows, timeout=25)
        assert db.snapshot().get(b"row/7") == bytes(MEBIBYTE)


def test_unread_error_replies_of_many_connections_share_a_limit(start_cluster):
    node = start_cluster().nodes[0]
    empty_commit_request = struct.pack("<I", 2) + b"\x1a\x00"  # Its error reply has about 90 bytes.
    initial_bytes = get_resident_bytes(node)
    with contextlib.ExitStack() as connections:
        # The incomplete frame exceeds the socket buffers, so the node has handled the requests when sendall returns.
        frames = empty_commit_request * 600_000 + struct.pack("<I", 9 * MEBIBYTE) + bytes(8 * MEBIBYTE)
        send_on_connections(connections, node, frames, 8)
        assert get_resident_bytes(node) - initial_bytes < 256 * MEBIBYTE
