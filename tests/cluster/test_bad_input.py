"""Invalid frames and requests on every service port. The `cluster` fixture fails if a server exits or loses a row."""

import importlib
import itertools
import shutil
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
from cluster_harness import MEBIBYTE, TIMEOUT, set_option, start_fault_cluster
from local_cluster import wait_until

SERVICES = {"client": 1, "peer": 2, "log": 3, "shard": 4}
FUTURE_VERSION, OVERLOADED, TIMED_OUT, INVALID_ARGUMENT, TOO_LARGE = 4, 11, 14, 30, 31
PERMISSION_DENIED, WRONG_CLUSTER, PROTOCOL_ERROR = 32, 33, 34
SET, CLEAR, CLEAR_RANGE, ADD, SET_VERSIONSTAMPED_KEY = range(5)
MAX_READ_SECONDS = 10
MAX_UINT64 = 2**64 - 1
EXTREME_VALUES = (0, 1, 2**63 - 1, 2**63, MAX_UINT64)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bad-input")
    schemas = Path(__file__).parents[2] / "proto"
    subprocess.run(["protoc", f"--python_out={directory}", f"-I{schemas}", *schemas.glob("*.proto")], check=True)
    sys.path.append(str(directory))
    with start_fault_cluster(directory) as fault_cluster:
        yield fault_cluster


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.write_row()
    yield shared_cluster
    shared_cluster.write_row()
    shared_cluster.check_recovery()


def pack_strings(*strings):
    output = bytearray()
    for string in strings:
        size = len(string)
        while size >= 0x80:
            output.append(size & 0x7F | 0x80)
            size >>= 7
        output += bytes([size]) + string
    return bytes(output)


def pack_mutation(mutation_type, key, operand=b""):
    return bytes([mutation_type]) + pack_strings(key, operand)


def encode_keys(*keys):
    """Shares no prefixes."""
    return b"".join(b"\0" + pack_strings(key) for key in keys)


def encode_commit(mutations=(), reads=(), kind=0, malformed_keys=b"", **fields):
    """`mutations` are (type, key, operand), and `reads` are (begin, end). See commit_encoding.h."""
    keys, values = b"", b""
    for mutation_type, key, operand in mutations:
        keys += bytes([mutation_type]) + encode_keys(key) + encode_keys(operand) * (mutation_type == CLEAR_RANGE)
        values += pack_strings(operand) * (mutation_type not in (CLEAR, CLEAR_RANGE))
    bounds = [bound for read in reads for bound in read]
    list_bytes = sum(len(pack_mutation(*mutation)) for mutation in mutations) + len(pack_strings(*bounds))
    is_admin = kind == 5
    flags = bool(reads) + 2 * bool(fields.get("generation")) + 4 * bool(keys and not values) + 32 * is_admin
    header = struct.pack("<QIHHBB", 0, list_bytes, 0, flags, kind, 1 + is_admin)
    request = importlib.import_module("client_pb2").CommitRequest(**fields)
    return header + pack_strings(request.SerializeToString(), keys + malformed_keys, encode_keys(*bounds)) + values


def pack_preamble(service, magic=b"TLKV", protocol_version=3, transport=0):
    return struct.pack("<4sHBB", magic, protocol_version, SERVICES.get(service, service), transport)


class Connection:
    """Connects to a server that offers `service`: the leader, or the first table server."""

    def __init__(self, cluster, service, preamble=None, server=None):
        self.message_type = importlib.import_module("wire_pb2").Message
        server = server or (cluster.get_leader() if service in ("client", "peer") else cluster.tables[0])
        host, port = server.address.split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=TIMEOUT)
        self.input = self.socket.makefile("rb")
        self.socket.sendall(preamble or pack_preamble(service))
        self.peer_preamble = self.input.read(8)

    def send_frame(self, payload):
        self.socket.sendall(struct.pack("<I", len(payload)) + payload)

    def send_message(self, **fields):
        self.send_frame(self.message_type(**fields).SerializeToString())

    def receive_body(self, name):
        """Skips other messages. Returns None if the server closes the connection first."""
        while len(header := self.input.read(4)) == 4:
            message = self.message_type.FromString(self.input.read(*struct.unpack("<I", header)))
            if message.HasField(name):
                return getattr(message, name)
        return None

    def check_close_reason(self, code, text=""):
        close_reason = self.receive_body("close_reason")
        assert close_reason and close_reason.code == code and text.encode() in close_reason.message, close_reason


def open_channel(cluster, service, cluster_id=None, server=None):
    connection = Connection(cluster, service, server=server)
    cluster_id = cluster.cluster_id if cluster_id is None else cluster_id
    connection.send_message(hello={"cluster_id": cluster_id, "idle_timeout_ms": 60_000})
    return connection


@pytest.mark.parametrize("service", SERVICES)
def test_invalid_preamble_or_handshake_closes_connection(cluster, service):
    for fields in ({"protocol_version": 2}, {"protocol_version": 4}, {"transport": 200}):
        connection = Connection(cluster, service, pack_preamble(service, **fields))
        # The server's own preamble lets the other side name both versions.
        assert connection.peer_preamble[:6] == b"TLKV\x03\x00"
        assert connection.receive_body("hello") is None
    assert Connection(cluster, service, b"GET / HT").receive_body("hello") is None
    assert Connection(cluster, service, pack_preamble(200)).peer_preamble == pack_preamble(0)

    other_id = cluster.create_other_cluster_id()
    open_channel(cluster, service, other_id).check_close_reason(WRONG_CLUSTER, other_id)
    connection = Connection(cluster, service)
    connection.send_message(ping={})
    connection.check_close_reason(PROTOCOL_ERROR, "not valid on this connection")


@pytest.mark.parametrize("service", SERVICES)
def test_invalid_frame_gets_close_reason(cluster, service):
    connection = open_channel(cluster, service)
    connection.send_frame(b"\xff" * 100)
    connection.check_close_reason(PROTOCOL_ERROR, "malformed")

    for length in (64 * MEBIBYTE + 1, 2**32 - 1):
        connection = open_channel(cluster, service)
        connection.socket.sendall(struct.pack("<I", length))
        connection.check_close_reason(TOO_LARGE, str(length))

    for body in ("hello", "read_reply", "commit_reply", "append_reply", "announcement", "log_status", "shard_status"):
        connection = open_channel(cluster, service)
        connection.send_message(**{body: {}})
        connection.check_close_reason(PROTOCOL_ERROR, "not valid on this connection")


INVALID_COMMITS = [
    ({"mutations": [(SET, b"k" * 10_001, b"")]}, TOO_LARGE, "10001"),
    ({"mutations": [(SET, b"k", bytes(MEBIBYTE + 1))]}, TOO_LARGE, str(MEBIBYTE + 1)),
    ({"mutations": [(SET, b"k", bytes(MEBIBYTE))] * 11}, TOO_LARGE, "transaction size"),
    ({"mutations": [(CLEAR_RANGE, b"z", b"a")]}, INVALID_ARGUMENT, "inverted"),
    ({"reads": [(b"z", b"a")]}, INVALID_ARGUMENT, "inverted"),
    ({"mutations": [(SET, b"\xff/c/client", b"")]}, INVALID_ARGUMENT, "system key"),
    ({"mutations": [(CLEAR_RANGE, b"", b"\xff\xff")]}, INVALID_ARGUMENT, "system keys"),
    ({"mutations": [(SET_VERSIONSTAMPED_KEY, bytes(8) + b"\xff" * 4, b"")]}, INVALID_ARGUMENT, "offset"),
    ({"mutations": [(ADD, b"k", b"1")]}, PROTOCOL_ERROR, "operand size"),
    ({"mutations": [(CLEAR_RANGE, b"", b"\xff")], "malformed_keys": b"\x09"}, PROTOCOL_ERROR, "malformed"),
    ({"malformed_keys": b"\x00\x00" + b"\xff" * 9 + b"\x01"}, PROTOCOL_ERROR, "malformed"),
    ({"annotation": bytes(257)}, TOO_LARGE, "annotation size 257"),
    ({"sequence": 0}, INVALID_ARGUMENT, "sequence 0"),
    ({"sequence": MAX_UINT64}, INVALID_ARGUMENT, "sequence"),
    ({"delivered_first": 1, "delivered_last": MAX_UINT64}, PROTOCOL_ERROR, "delivered"),
    ({"client_id": b""}, INVALID_ARGUMENT, "client_id"),
    ({"client_id": bytes(100_000)}, TOO_LARGE, "client_id"),
    ({"kind": 99}, PROTOCOL_ERROR, "kind 99"),
]


def test_invalid_commit_is_rejected_by_node_and_by_leader(cluster):
    client = open_channel(cluster, "client")
    for fields, code, text in INVALID_COMMITS:
        request = {"client_id": b"invalid", "sequence": 1, **fields}
        client.send_message(encoded_commit=encode_commit(**request))
        error = client.receive_body("commit_reply").error
        assert error.code == code and text.encode() in error.message, error
        peer = open_channel(cluster, "peer")
        peer.send_message(encoded_commit=encode_commit(**request))
        assert peer.receive_body("commit_reply").error == error


@pytest.mark.parametrize("service", ["client", "shard"])
def test_invalid_read_is_rejected(cluster, service):
    connection = open_channel(cluster, service)
    for request, code in [
        ({"keys": pack_strings(b"k" * 10_001)}, TOO_LARGE),
        ({"keys": pack_strings(b"k") * 1025}, TOO_LARGE),
        ({"keys": b"\x05k"}, PROTOCOL_ERROR),
        ({"keys": pack_strings(b"\xff\xff/topology")}, INVALID_ARGUMENT),
        ({"ranges": [{"begin": b"z", "end": b"a"}]}, INVALID_ARGUMENT),
        ({"ranges": [{"end": b"a"}] * 65}, TOO_LARGE),
        ({"version": MAX_UINT64}, FUTURE_VERSION),
    ]:
        connection.send_message(read_request=request)
        assert connection.receive_body("read_reply").error.code == code, request


def test_extreme_client_fields_affect_only_their_request(cluster):
    connection = open_channel(cluster, "client")
    for version, epoch, index in itertools.product(EXTREME_VALUES[2:], EXTREME_VALUES, EXTREME_VALUES[2:]):
        connection.send_message(pin_request={"versions": [version]})
        point = {"version": version, "epoch": epoch, "index": index}
        connection.send_message(read_request={"known_point": point, "keys": pack_strings(b"k"), "timeout_ms": 10})
        reply = connection.receive_body("read_reply")
        assert reply.error.code in (FUTURE_VERSION, TIMED_OUT) and reply.known_point.version < 2**32, reply

    operations = {"reads": [(b"extreme", b"")], "mutations": [(ADD, b"extreme", bytes(8))]}
    for kind, sequence, generation, version in itertools.product(range(6), (1, 2**63 - 1), *[EXTREME_VALUES] * 2):
        request = {"kind": kind, "sequence": sequence, "generation": generation, "snapshot_version": version}
        client_id = b"%d/%d/%d" % (sequence, generation, version)
        connection.send_message(encoded_commit=encode_commit(**request, **operations, client_id=client_id))
        reply = connection.receive_body("commit_reply")
        assert reply.known_point.version < 2**32 and reply.version < 2**32, reply
        assert reply.error.code or kind > 1 or 0 < version < 2**32, request


def test_log_replica_refuses_extreme_and_invalid_requests(cluster):
    epoch = cluster.wait_until_healthy()["leader"]["epoch"]
    for table, value in itertools.product(cluster.tables, (2**63, MAX_UINT64)):
        grant = {"phase": "GRANT", "epoch": value, "observed_epoch": value}
        for fields in ({"vote_request": grant}, {"append_request": {"epoch": value}}):
            connection = open_channel(cluster, "log", server=table)
            connection.send_message(**fields)
            connection.check_close_reason(PROTOCOL_ERROR, f"epoch {value}")

    topology = {"servers": [{"name": "a"}], "log_members": ["a"], "shards": [{"replicas": ["a"]}]}
    for point in (
        {"index": MAX_UINT64},
        {"index": 2**40, "version": MAX_UINT64},
        {"index": 2**40, "epoch": 2**63},
    ):
        connection = open_channel(cluster, "log")
        # A current epoch, whatever elections have taken place.
        epoch += 100
        connection.send_message(append_request={"epoch": epoch, "base": {"point": point, "topology": topology}})
        connection.check_close_reason(PROTOCOL_ERROR, "is invalid")

    connection = open_channel(cluster, "log", cluster_id="")
    connection.send_message(append_request={"epoch": epoch + 1})
    connection.check_close_reason(PERMISSION_DENIED)

    connection = open_channel(cluster, "log")
    connection.send_message(initialize_request={})
    connection.check_close_reason(INVALID_ARGUMENT, "log_members")
    connection = open_channel(cluster, "log")
    connection.send_message(initialize_request={"topology": topology})
    assert not connection.receive_body("log_status").is_granted

    for value in EXTREME_VALUES:
        connection = open_channel(cluster, "log")
        connection.send_message(follow_request={"next_index": value, "tail_bytes": value})
        connection.send_message(follow_progress={"consumed_bytes": value, "commit_hint": {"index": value}})
        connection.send_message(release_request={"epoch": value})
        connection.send_message(fetch_request={"first_index": value})
        assert bool(connection.receive_body("fetch_reply").records) == (value == 1)
        connection.send_message(append_request={"epoch": 0, "commit_index": value, "trim_index": value})
        assert connection.receive_body("append_reply").promised_epoch >= epoch


def read_peak_memory(server):
    (line,) = [line for line in Path(f"/proc/{server.pid}/status").read_text().splitlines() if "VmHWM" in line]
    return int(line.split()[1]) * 1024


def test_reads_of_client_that_does_not_read_wait_until_their_timeout(cluster):
    key, node = cluster.write_row(MEBIBYTE), cluster.nodes[0]
    connection = open_channel(cluster, "client", server=node)
    read_count = 1500
    deadlines = []
    for index in range(read_count):
        deadlines.append(time.monotonic() + MAX_READ_SECONDS - 0.1)
        connection.send_message(read_request={"id": index, "keys": pack_strings(key)})
        if index % 10 == 0:
            cluster.write_row()
    connection.send_message(read_request={"id": read_count, "keys": pack_strings(key), "timeout_ms": 1})
    codes = {}
    for _ in range(read_count + 1):
        reply = connection.receive_body("read_reply")
        # On a slow machine a read can leave the queue just before its timeout, which then expires at the replica.
        is_expired = reply.id < read_count and reply.error.code == TIMED_OUT and time.monotonic() > deadlines[reply.id]
        codes[reply.id] = OVERLOADED if is_expired else reply.error.code
    assert {codes[index] for index in range(read_count)} - {OVERLOADED} == {0} and codes[read_count] == OVERLOADED
    assert read_peak_memory(node) < 512 * MEBIBYTE


def test_servers_of_another_cluster_do_not_join(cluster):
    for template in (cluster.nodes[0], cluster.tables[0]):
        server = cluster.create_server(template, f"foreign-{template.role}")
        set_option(server, "--cluster-id", cluster.create_other_cluster_id())
        server.start_if_stopped()
        try:
            wait_until(lambda: "differs from cluster ID" in server.log_path.read_text(), "the error message")
            status = cluster.get_status()
            assert server.address not in [entry["address"] for entry in status["nodes"] + status["tables"]]
        finally:
            server.stop_process()


def test_table_refuses_directory_of_another_server_or_cluster(cluster):
    table = cluster.tables[0]

    def check_refusal(expected_text, **options):
        server = cluster.create_server(table, "impostor")
        for name, value in {"data_dir": table.data_dir, **options}.items():
            set_option(server, "--" + name.replace("_", "-"), value)
        process = subprocess.run(server.argv, capture_output=True, text=True, timeout=TIMEOUT)
        assert process.returncode > 0 and expected_text in process.stderr, process.stderr

    check_refusal("another process uses it")
    table.stop_process()
    check_refusal("belongs to server")
    check_refusal("belongs to server", name="table-0", cluster_id=cluster.create_other_cluster_id())
    # Each of the two directories is refused without the other.
    for absent, present in (("log", "rows"), ("rows", "log")):
        data_directory = cluster.directory / f"without-{absent}"
        shutil.copytree(Path(table.data_dir, present), data_directory / present)
        check_refusal("belongs to server", name="table-0", cluster_id="other:5f1c9a7e3b2d4c68", data_dir=data_directory)
    table.start_if_stopped()
