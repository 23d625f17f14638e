"""Certificates, roles and limits, over real connections to a local cluster."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import socketserver
import ssl
import struct
import subprocess
import sys
import threading
import time

import pytest
import tillerkv
from local_cluster import start_cluster, wait_until
from process_support import BINARY, ROOT, TIMEOUT_SECONDS, find_base_port, run_binary

CLIENT_SERVICE, PEER_SERVICE, LOG_SERVICE, SHARD_SERVICE = 1, 2, 3, 4
PERMISSION_DENIED, INVALID_ARGUMENT, UNAVAILABLE = "code: 32", "code: 30", "code: 13"
CLUSTER_ID = "x:5f1c9a7e3b2d4c68"
MAX_CONNECTIONS = 16


def run_protoc(operation, content):
    command = ["protoc", f"--{operation}=tillerkv.proto.Message", "wire.proto"]
    return subprocess.run(command, input=content, cwd=ROOT / "proto", capture_output=True, check=True).stdout


def create_preamble(service):
    return b"TLKV" + struct.pack("<HBB", 3, service, 1)


class WireClient:
    """Sends messages in text format, which the client library would not send."""

    def __init__(self, port, service, credentials, max_version=ssl.TLSVersion.TLSv1_3):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        context.maximum_version = max_version
        if credentials:
            context.load_cert_chain(credentials / "tls.crt", credentials / "tls.key")
        connection = socket.create_connection(("127.0.0.1", port), timeout=TIMEOUT_SECONDS)
        connection.sendall(create_preamble(service))
        assert connection.recv(8) == create_preamble(service)
        self.connection = context.wrap_socket(connection)
        self.reader = self.connection.makefile("rb")
        self.is_admitted = self.reader.read(8) == create_preamble(service)

    def close_connection(self):
        self.reader.close()
        self.connection.close()

    def receive_frames(self):
        while header := self.reader.read(4):
            yield self.reader.read(struct.unpack("<I", header)[0])

    def receive_message(self, *kinds):
        """Returns the first message of one of `kinds` as one line, or None at the end of the stream."""
        for payload in self.receive_frames():
            if payload and (text := " ".join(run_protoc("decode", payload).decode().split())).startswith(kinds):
                return text
        return None


def encode_frames(*texts):
    payloads = [run_protoc("encode", text.encode()) for text in texts]
    return b"".join(struct.pack("<I", len(payload)) + payload for payload in payloads)


class Cluster:
    def __init__(self, directory, base_port):
        self.tls = directory / "tls"
        self.node_port, self.other_node_port, self.table_port = base_port, base_port + 1, base_port + 2
        self.address = f"127.0.0.1:{base_port}"
        cluster_id = json.loads((directory / "cluster.json").read_text())["cluster_id"]
        self.hello = f'hello {{ cluster_id: "{cluster_id}" address: "{self.address}" idle_timeout_ms: 60000 }}'

    def run_command(self, role, *arguments):
        return run_binary(*arguments, "--addresses", self.address, "--tls-dir", self.tls / role)

    def exchange_message(self, role, port, service, request, *reply_kinds):
        frames = encode_frames(self.hello, request)
        client = WireClient(port, service, self.tls / role)
        try:
            client.connection.sendall(frames)
            return client.receive_message("close_reason", *reply_kinds)
        finally:
            client.close_connection()


@contextlib.contextmanager
def start_two_node_cluster(directory, *arguments):
    base_port = find_base_port()
    with start_cluster(BINARY, directory, ["--nodes", 2, "--base-port", base_port, *arguments]):
        yield Cluster(directory, base_port)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_two_node_cluster(tmp_path_factory.mktemp("cluster"), "--tls") as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def other_authority(tmp_path_factory):
    directory = tmp_path_factory.mktemp("other")
    assert run_binary("certificates", directory).returncode == 0
    return directory


def sign_certificate(cluster, directory, unit, validity_days=1):
    """Returns credentials from the cluster's authority that `tillerkv certificates` would not issue."""
    credentials = shutil.copytree(cluster.tls / "read-only", directory / "credentials")
    authority = cluster.tls / "authority"
    options = {"cwd": credentials, "check": True, "capture_output": True}
    request = subprocess.run(["openssl", "req", "-new", "-key", "tls.key", "-subj", f"/OU={unit}"], **options).stdout
    command = ["openssl", "x509", "-req", "-out", "tls.crt", "-set_serial", "1", "-days", str(validity_days)]
    subprocess.run([*command, "-CA", authority / "ca.crt", "-CAkey", authority / "ca.key"], input=request, **options)
    return credentials


def test_certificates_have_private_keys_and_are_never_overwritten(tmp_path):
    assert run_binary("certificates", tmp_path).returncode == 0
    files = {path: path.read_bytes() for path in tmp_path.glob("*/*")}
    assert [path.stat().st_mode & 0o777 for path in files if path.suffix == ".key"] == [0o600] * 7
    assert json.loads(run_binary("certificates", tmp_path, "--json").stdout) == {"created": []}
    for name in ("admin", "authority", ".."):
        assert "exists" in run_binary("certificates", tmp_path, "--role", "admin", "--name", name).stderr
    assert files == {path: path.read_bytes() for path in tmp_path.glob("*/*")}
    verification = ["openssl", "verify", "-x509_strict", "-CAfile", "authority/ca.crt", "server/tls.crt"]
    subprocess.run(verification, cwd=tmp_path, check=True)

    shutil.rmtree(tmp_path / "authority")
    shutil.rmtree(tmp_path / "admin")
    assert "authority/ca.crt: No such file" in run_binary("certificates", tmp_path).stderr


def test_later_certificate_works_through_option_and_environment(cluster):
    assert run_binary("certificates", cluster.tls, "--role", "read-write", "--name", "billing").returncode == 0
    assert cluster.run_command("billing", "set", "invoice", "paid").returncode == 0
    environment = {"TILLERKV_TLS_DIR": str(cluster.tls / "read-only")}
    assert run_binary("get", "invoice", "--addresses", cluster.address, env=environment).stdout == "paid\n"
    assert cluster.run_command("admin", "wait").returncode == 0


def test_bench_verifies_its_data(cluster):
    result = cluster.run_command("read-write", "bench", "--actors", 200, "--rate", 200, "--duration", 1, "--json")
    assert json.loads(result.stdout.splitlines()[-1])["verified"]


def test_read_only_role_reads_and_cannot_write(cluster):
    values = {b"large/%d" % index: random.randbytes(1 << 20) for index in range(9)}
    with tillerkv.connect(cluster.address, tls_directory=cluster.tls / "read-write") as writer:
        writer.run(lambda tx: [tx.set(key, value) for key, value in values.items()])
    with tillerkv.connect(cluster.address, tls_directory=cluster.tls / "read-only") as reader:
        for operation in (
            lambda: reader.run(lambda tx: tx.clear(b"large/0")),
            lambda: reader.open_session(b"actor"),
            lambda: reader.get_outcome(b"actor", 1),
            lambda: reader.acknowledge_outcomes(b"actor", 1),
        ):
            with pytest.raises(tillerkv.PermissionDeniedError, match="read-write role"):
                operation()
        assert dict(reader.run(lambda tx: tx.get_range(b"large/", b"large0"))) == values


@pytest.mark.parametrize("role", ["read-only", "read-write", "admin"])
@pytest.mark.parametrize(
    "service, request_text",
    [
        (LOG_SERVICE, "vote_request { phase: GRANT epoch: 1000 observed_epoch: 1000 }"),
        (LOG_SERVICE, "append_request { epoch: 1000 }"),
        (LOG_SERVICE, "release_request { epoch: 1 }"),
        (SHARD_SERVICE, r'read_request { keys: "\001a" }'),
        (PEER_SERVICE, "peer_report { is_eligible: true }"),
    ],
)
def test_only_server_role_uses_lease_log_shards_and_peers(cluster, role, service, request_text):
    port = cluster.node_port if service == PEER_SERVICE else cluster.table_port
    reply = cluster.exchange_message(role, port, service, request_text, "log_status", "append_reply", "read_reply")
    assert reply.startswith("close_reason { " + PERMISSION_DENIED)


def test_server_role_reads_a_shard(cluster):
    reply = cluster.exchange_message("server", cluster.table_port, SHARD_SERVICE, "read_request {}", "read_reply")
    assert reply.startswith("read_reply { version:")


def test_system_rows_and_topology_need_admin_role(cluster):
    def send_request(role, text):
        return cluster.exchange_message(role, cluster.node_port, CLIENT_SERVICE, text, "read_reply", "commit_reply")

    for text in (r'read_request { keys: "\002\377a" }', r'read_request { ranges { begin: "a" end: "\377z" } }'):
        assert INVALID_ARGUMENT in send_request("read-write", text)
        assert "error" not in send_request("admin", text)

    def send_drain(flags, required_role):
        request = struct.pack("<QIHHBB", 0, 0, 0, flags, 5, required_role) + b"\x05\x72\x03\x0a\x01x\0\0"
        return send_request("read-write", 'encoded_commit: "' + "".join(f"\\{byte:03o}" for byte in request) + '"')

    assert PERMISSION_DENIED in send_drain(flags=32, required_role=2)
    assert "required_role=1, but the request has 0, 32 and 2" in send_drain(flags=0, required_role=1)


def test_node_refuses_commit_point_without_valid_tag(cluster):
    def send_read(port, point):
        text = f"read_request {{ {point} }}"
        return cluster.exchange_message("read-only", port, CLIENT_SERVICE, text, "read_reply")

    def get_point(reply):
        begin = reply.index("known_point")
        return reply[begin : reply.index("}", begin) + 1]

    point = get_point(send_read(cluster.node_port, ""))
    assert "tag:" in point
    assert "error" not in send_read(cluster.other_node_port, point)
    reply = send_read(cluster.other_node_port, point.replace("index: ", "index: 1000"))
    assert UNAVAILABLE in reply and "no valid tag" in reply


def test_client_certificate_cannot_act_as_server(cluster, tmp_path):
    port = find_base_port()
    arguments = ["--cluster-id", CLUSTER_ID, "--tables", f"127.0.0.1:{cluster.table_port}"]
    arguments += ["--listen", f"127.0.0.1:{port}"]
    assert "a server needs role server" in run_binary("node", *arguments, "--tls-dir", cluster.tls / "admin").stderr

    # The role decides, even if the certificate's extended key usage permits a server.
    for credentials, message in (
        (cluster.tls / "admin", "certificate purpose"),
        (sign_certificate(cluster, tmp_path, "tillerkv-admin"), "expected role server"),
    ):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(credentials / "tls.crt", credentials / "tls.key")
        with start_mock_server(port, context):
            with tillerkv.connect(f"127.0.0.1:{port}", tls_directory=cluster.tls / "read-write") as db:
                with pytest.raises(tillerkv.PermissionDeniedError, match=message):
                    db.snapshot()


@contextlib.contextmanager
def start_mock_server(port, context, handshake_delay=0):
    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                self.request.sendall(self.request.recv(8))
                time.sleep(handshake_delay)
                with context.wrap_socket(self.request, server_side=True) as connection:
                    connection.recv(1)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = True

    with Server(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_client_waits_for_slow_handshake_beyond_its_idle_timeout(cluster):
    port = find_base_port()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.tls / "admin/tls.crt", cluster.tls / "admin/tls.key")
    # The delay exceeds the client's longest idle timeout, 2.4 s. The refusal shows that the handshake went on.
    with start_mock_server(port, context, handshake_delay=2.6):
        with tillerkv.connect(f"127.0.0.1:{port}", tls_directory=cluster.tls / "read-write") as db:
            with pytest.raises(tillerkv.PermissionDeniedError):
                db.snapshot()


def test_other_authority_is_refused_in_both_directions(cluster, other_authority, tmp_path):
    result = cluster.run_command(other_authority / "admin", "get", "key")
    assert "the peer's certificate is not accepted: its CA is not in this process's ca.crt" in result.stderr
    credentials = shutil.copytree(other_authority / "admin", tmp_path / "admin")
    shutil.copy(cluster.tls / "admin/ca.crt", credentials)
    result = cluster.run_command(credentials, "get", "key")
    assert "the peer refused this process's certificate: its CA is not in the peer's ca.crt" in result.stderr


def test_expired_certificate_is_refused_by_its_owner_and_by_the_server(cluster, tmp_path):
    credentials = sign_certificate(cluster, tmp_path, "tillerkv-read-write", validity_days=-1)
    assert "tls.crt: the certificate expired at" in cluster.run_command(credentials, "get", "key").stderr
    with pytest.raises(ssl.SSLError, match="CERTIFICATE_EXPIRED"):
        WireClient(cluster.node_port, CLIENT_SERVICE, credentials)


def test_certificate_without_role_is_refused(cluster, tmp_path):
    credentials = sign_certificate(cluster, tmp_path, "server")
    assert "has no role" in cluster.run_command(credentials, "get", "key").stderr
    assert not WireClient(cluster.node_port, CLIENT_SERVICE, credentials).is_admitted


def test_server_requires_certificate_and_tls_1_3(cluster):
    with pytest.raises(ssl.SSLError, match="CERTIFICATE_REQUIRED"):
        WireClient(cluster.node_port, CLIENT_SERVICE, None)
    with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
        WireClient(cluster.node_port, CLIENT_SERVICE, cluster.tls / "admin", ssl.TLSVersion.TLSv1_2)


def test_transport_mismatch_is_an_error_in_both_directions(cluster, tmp_path):
    assert "the peer uses TLS" in run_binary("get", "key", "--addresses", cluster.address).stderr
    with start_two_node_cluster(tmp_path, "--tables", "1") as plaintext_cluster:
        assert "this process requires TLS" in plaintext_cluster.run_command(cluster.tls / "admin", "get", "key").stderr


@pytest.mark.parametrize("has_hello, frame_bytes", [(False, 4097), (True, 41 << 20)])
def test_oversized_frame_closes_the_connection(cluster, has_hello, frame_bytes):
    frames = encode_frames(cluster.hello) if has_hello else b""
    client = WireClient(cluster.node_port, CLIENT_SERVICE, cluster.tls / "read-write")
    # Less than the idle timeout, which would close the connection too.
    client.connection.settimeout(25)
    client.connection.sendall(frames + struct.pack("<I", frame_bytes))
    assert client.receive_message("read_reply") is None


def test_client_that_does_not_read_gets_refusals_instead_of_unbounded_replies(cluster):
    value = bytes(1 << 20)
    with tillerkv.connect(cluster.address, tls_directory=cluster.tls / "read-write") as db:
        db.run(lambda tx: tx.set(b"v", value))
        version = db.snapshot().version
    frames = encode_frames(cluster.hello)
    frames += encode_frames(rf'read_request {{ version: {version} keys: "\001v" }}') * 60
    client = WireClient(cluster.node_port, CLIENT_SERVICE, cluster.tls / "read-only")

    def count_read_errors():
        nodes = json.loads(cluster.run_command("admin", "status", "--json", "--timeout", 10).stdout)["nodes"]
        return sum(node["counters"]["read_errors_total"] for node in nodes)

    # Earlier tests have caused read errors too, and more of them on a slow machine.
    expected_count = count_read_errors() + 10
    client.connection.sendall(frames)
    wait_until(lambda: count_read_errors() >= expected_count, "the refusal of reads", TIMEOUT_SECONDS)
    assert any(b"reply bytes are unsent" in payload for payload in client.receive_frames())


def test_forked_child_reconnects_from_another_working_directory(cluster):
    script = f"""
import os, tillerkv
db = tillerkv.connect("{cluster.address}", tls_directory="read-write")
db.snapshot()
os.chdir("/")
if os.fork() == 0:
    db.run(lambda tx: tx.set(b"child", b"1"))
    os._exit(0)
assert os.wait()[1] == 0 and db.snapshot().get(b"child") == b"1"
"""
    environment = {"PYTHONPATH": BINARY.parent / "python"}
    subprocess.run(
        [sys.executable, "-c", script], cwd=cluster.tls, env=environment, check=True, timeout=TIMEOUT_SECONDS
    )


def test_backup_needs_admin_role(cluster, tmp_path):
    assert cluster.run_command("read-write", "backup", tmp_path / "refused").returncode != 0
    assert cluster.run_command("admin", "backup", tmp_path / "backup").returncode == 0


def test_purge_without_admin_role_is_refused(cluster):
    result = cluster.run_command("read-write", "purge", "--prefix", "player/", "--timeout", 20)
    assert "a purge needs the admin role" in result.stderr and result.returncode not in (0, 4)


def test_clients_at_their_limit_do_not_lock_out_servers_or_admins(tmp_path):
    with start_two_node_cluster(
        tmp_path, "--tls", "--tables", "1", f"--node-arg=--max-connections={MAX_CONNECTIONS}"
    ) as cluster:
        credentials = cluster.tls / "read-write"
        clients = [WireClient(cluster.node_port, CLIENT_SERVICE, credentials) for _ in range(MAX_CONNECTIONS + 1)]
        assert [client.is_admitted for client in clients] == [True] * MAX_CONNECTIONS + [False]
        assert not WireClient(cluster.node_port, PEER_SERVICE, credentials).is_admitted
        assert WireClient(cluster.node_port, PEER_SERVICE, cluster.tls / "server").is_admitted
        assert cluster.run_command("admin", "set", "key", "value").returncode == 0
        assert "connection limit" in cluster.run_command("read-write", "get", "key", "--timeout", 2).stderr
        clients[0].close_connection()
        assert cluster.run_command("read-write", "get", "key").stdout == "value\n"


def test_non_loopback_address_needs_tls_or_insecure(cluster):
    port = find_base_port()
    arguments = ["node", "--cluster-id", CLUSTER_ID, "--tables", f"127.0.0.1:{cluster.table_port}"]
    arguments += ["--listen", f"0.0.0.0:{port}", "--advertise", f"127.0.0.1:{port}"]
    result = run_binary(*arguments)
    assert result.returncode == 2 and "is not a loopback address" in result.stderr
    assert run_binary(*arguments, "--check-config", "--insecure").returncode == 0
    assert run_binary(*arguments, "--check-config", "--tls-dir", cluster.tls / "server").returncode == 0


@pytest.mark.parametrize(
    "transform",
    [
        lambda text: b"".join(b"  " + line for line in text.splitlines(True)),
        lambda text: b"\n\xef\xbb\xbf" + text.replace(b"\n", b"\r\n"),
    ],
    ids=["indented", "byte_order_mark"],
)
def test_appended_authority_is_trusted(cluster, other_authority, tmp_path, transform):
    credentials = shutil.copytree(cluster.tls / "read-write", tmp_path / "credentials")
    path = credentials / "ca.crt"
    path.write_bytes((other_authority / "admin/ca.crt").read_bytes() + transform(path.read_bytes()))
    assert cluster.run_command(credentials, "set", "appended", "1").returncode == 0


def test_servers_and_clients_change_their_authority_without_restart(other_authority, tmp_path):
    def replace_files(role, *names):
        for name in names:
            shutil.copy(other_authority / role / name, cluster.tls / role / name)

    def is_accepted(credentials):
        return cluster.run_command(credentials, "set", "key", "1", "--timeout", 2).returncode == 0

    with start_two_node_cluster(tmp_path / "data", "--tls") as cluster:
        old_credentials = shutil.copytree(cluster.tls / "read-write", tmp_path / "old")
        with tillerkv.connect(cluster.address, tls_directory=cluster.tls / "read-write") as db:
            db.run(lambda tx: tx.set(b"before", b"1"))
            replace_files("server", "tls.crt")
            log_path = tmp_path / "data/node-0.log"
            wait_until(lambda: "keeping the previous TLS credentials" in log_path.read_text(), "the refused reload")
            assert is_accepted(old_credentials)

            for role in ("server", "read-write"):
                replace_files(role, "ca.crt", "tls.crt", "tls.key")
            wait_until(lambda: is_accepted(other_authority / "read-write"), "the reload")
            assert not is_accepted(old_credentials)

            # The client then needs a new connection, to the other node.
            processes = json.loads((tmp_path / "data/processes.json").read_text())
            os.kill(next(entry["pid"] for entry in processes if entry["address"] == cluster.address), signal.SIGKILL)
            assert db.run(lambda tx: (tx.set(b"after", b"1"), tx.get(b"before"))[1]) == b"1"
