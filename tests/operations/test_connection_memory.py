"""The memory that many connections together take at a node."""

import contextlib
import socket
import struct

import pytest

MEBIBYTE = 2**20
PREAMBLE = struct.pack("<4sHBB", b"TLKV", 2, 1, 0)
HELLO = b"\x82\x01\x04\x28\xe0\xd4\x03"  # With idle_timeout_ms=60000.


def get_resident_bytes(server):
    with open(f"/proc/{server.pid}/status") as status:
        return next(1024 * int(line.split()[1]) for line in status if line.startswith("VmRSS:"))


@pytest.mark.xfail(reason="incomplete frames have no limit across connections", raises=AssertionError)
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
