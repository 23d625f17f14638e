"""Reads from one table server through the `shard` service of proto/wire.proto, because a node reads any replica."""

import contextlib
import functools
import socket
import struct
import subprocess

from google.protobuf import descriptor_pb2, message_factory
from process_support import ROOT, TIMEOUT_SECONDS

SHARD_SERVICE_PREAMBLE = struct.pack("<4sHBB", b"TLKV", 3, 4, 0)


class ReadRefusedError(Exception):
    pass


@functools.cache
def load_message_type():
    command = ["protoc", "--descriptor_set_out=/dev/stdout", "--include_imports", f"-I{ROOT}/proto", "wire.proto"]
    descriptors = descriptor_pb2.FileDescriptorSet.FromString(subprocess.check_output(command))
    return message_factory.GetMessages(descriptors.file)["tillerkv.proto.Message"]


def unpack_strings(data):
    """See src/protocol/rows.h."""
    offset = 0
    while offset < len(data):
        size = shift = 0
        while data[offset] >= 0x80:
            size, shift, offset = size | (data[offset] & 0x7F) << shift, shift + 7, offset + 1
        size, offset = size | data[offset] << shift, offset + 1
        yield data[offset : offset + size]
        offset += size


def send_message(stream, **fields):
    payload = load_message_type()(**fields).SerializeToString()
    stream.write(struct.pack("<I", len(payload)) + payload)
    stream.flush()


def receive_read_reply(stream):
    while len(header := stream.read(4)) == 4:
        message = load_message_type().FromString(stream.read(*struct.unpack("<I", header)))
        if message.HasField("read_reply"):
            return message.read_reply
    raise ConnectionResetError("the table server closed the connection before its read_reply")


@contextlib.contextmanager
def open_channel(table):
    with socket.create_connection(table.address.split(":"), TIMEOUT_SECONDS) as connection:
        with connection.makefile("rwb") as stream:
            stream.write(SHARD_SERVICE_PREAMBLE)
            hello = {"cluster_id": table.get_option("--cluster-id"), "idle_timeout_ms": TIMEOUT_SECONDS * 1000}
            send_message(stream, hello=hello)
            stream.read(len(SHARD_SERVICE_PREAMBLE))
            yield stream


def scan_replica(table, version, begin, end):
    """Returns the rows of [begin, end) at `version`, or raises ReadRefusedError."""
    rows = []
    with open_channel(table) as stream:
        while True:
            request = {"id": 1, "version": version, "timeout_ms": 1000, "ranges": [{"begin": begin, "end": end}]}
            send_message(stream, read_request=request)
            reply = receive_read_reply(stream)
            if reply.HasField("error"):
                raise ReadRefusedError(reply.error.message)
            strings = list(unpack_strings(reply.ranges[0].rows))
            rows += zip(strings[::2], strings[1::2])
            if not reply.ranges[0].HasField("resume_key"):
                return rows
            begin = reply.ranges[0].resume_key
