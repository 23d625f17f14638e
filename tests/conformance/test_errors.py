"""The errors of connections, and those that a healthy cluster does not produce."""

import contextlib
import socketserver
import struct
import threading
import time

import pytest

import tillerkv

PREAMBLE_BYTES = 8
COMMIT_REQUEST_TAG = b"\x1a"
# Wire messages; see proto/wire.proto. Hello has idle_timeout_ms = 16,384.
HELLO = b"\x82\x01\x04\x28\x80\x80\x01"
# Error.retry_delay_ms = 2^21, which exceeds the timeout, so that the client reports the first refusal.
RETRY_DELAY_FIELD = b"\x18\x80\x80\x80\x01"


def encode_field(tag, payload):
    return tag + bytes([len(payload)]) + payload


class RefusingNode(socketserver.StreamRequestHandler):
    """Answers each small CommitRequest with the server's `error_number`."""

    def send_frame(self, payload):
        self.wfile.write(struct.pack("<I", len(payload)) + payload)

    def handle(self):
        with contextlib.suppress(ConnectionError):
            self.wfile.write(self.rfile.read(PREAMBLE_BYTES))
            self.send_frame(HELLO)
            while header := self.rfile.read(4):
                message = self.rfile.read(*struct.unpack("<I", header))
                if not message.startswith(COMMIT_REQUEST_TAG):
                    self.send_frame(b"")
                    continue
                id_field = b"\x08" + message[2:3]  # The lowest byte of the ID in the header.
                error = encode_field(b"\x12", bytes([8, self.server.error_number]) + RETRY_DELAY_FIELD)
                self.send_frame(encode_field(b"\x22", id_field + error))


class HttpServer(socketserver.StreamRequestHandler):
    def handle(self):
        with contextlib.suppress(ConnectionError):
            self.wfile.write(b"HTTP/1.1 400 Bad Request\r\n\r\n")
            self.rfile.read()


class MockServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


@pytest.fixture
def start_server(unused_address):
    """Returns a function that starts a server with a handler class, and returns its address."""
    host, port = unused_address.split(":")
    with MockServer((host, int(port) + 1), None) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()

        def set_handler(handler_class, error_number=None):
            server.RequestHandlerClass, server.error_number = handler_class, error_number
            return "%s:%d" % server.server_address

        yield set_handler
        server.shutdown()


@pytest.mark.parametrize(
    "error_number, error_class, is_retryable",
    [
        (2, tillerkv.TransactionTooOldError, True),
        (10, tillerkv.NoLeaderError, True),
        (11, tillerkv.OverloadedError, True),
        (12, tillerkv.OutOfSpaceError, True),
        (13, tillerkv.UnavailableError, True),
        (14, tillerkv.RequestTimeoutError, True),
        (32, tillerkv.PermissionDeniedError, False),
    ],
)
def test_reports_the_error_of_a_node(connect, start_server, error_number, error_class, is_retryable):
    with pytest.raises(error_class) as raised:
        connect(start_server(RefusingNode, error_number)).snapshot()
    assert (raised.value.code, raised.value.is_retryable) == (error_class.code, is_retryable)


def test_rejects_another_protocol(connect, start_server):
    with pytest.raises(tillerkv.ProtocolError):
        connect(start_server(HttpServer)).snapshot()


def test_rejects_another_cluster(connect, shared_cluster):
    with pytest.raises(tillerkv.WrongClusterError, match="other-cluster"):
        connect(shared_cluster.addresses, cluster_id="other-cluster").snapshot()


@pytest.mark.parametrize("addresses", ["", "host", "host:", ":1", "host:0", "host:65536", "127.0.0.1:15000,,"])
def test_rejects_malformed_address(connect, addresses):
    with pytest.raises(tillerkv.InvalidArgumentError, match="address"):
        connect(addresses)


def test_one_live_address_is_enough(connect, shared_cluster, unused_address):
    assert connect(f"{unused_address},{shared_cluster.node_addresses[1]}").snapshot().version > 0


def test_unsent_commit_is_retryable_unless_the_caller_owns_its_id(connect, unused_address):
    tx = connect(unused_address).begin(timeout=0.1)
    tx.set(b"key", b"")
    with pytest.raises(tillerkv.UnavailableError, match=unused_address) as raised:
        tx.commit()
    assert raised.value.is_retryable
    with pytest.raises(tillerkv.UnknownOutcomeError) as raised:
        tx.commit(client_id=b"id", sequence=7)
    assert (raised.value.is_retryable, raised.value.client_id, raised.value.sequence) == (False, b"id", 7)


# After a delay, a client may have ended the run, and released its transaction, before the read.
@pytest.mark.parametrize("delay", [0, 0.2])
def test_closed_database_refuses_calls(db, delay):
    def read_after_delay(tx):
        time.sleep(delay)
        tx.get(b"key")

    db.close()
    with pytest.raises(tillerkv.ClosedError):
        db.run(read_after_delay)


def test_failed_iterator_never_ends_normally(connect, unused_address):
    tx = connect(unused_address).begin(timeout=0.05)
    rows = tx.iterate_range(b"a", b"z")
    for _ in range(3):
        with pytest.raises(tillerkv.UnavailableError):
            next(rows)


def test_error_of_a_lease_close_is_not_retryable(db, shared_cluster, client_id):
    lease = db.open_lease(client_id, ttl=60.0)
    with shared_cluster.pause_servers(shared_cluster.node_addresses), pytest.raises(tillerkv.Error) as raised:
        lease.close(0.05)
    assert not raised.value.is_retryable
