"""The driver for tillerkv.aio. ../remote_client.py describes the protocol."""

import asyncio
import inspect
import json
import sys
import types

import tillerkv.aio

ERROR_FIELDS = ["code", "is_retryable", "client_id", "sequence", "version", "conflict_range"]


class FunctionError(Exception):
    pass


def connect(addresses, cluster_id, tls_directory):
    return tillerkv.aio.connect(addresses, cluster_id=cluster_id, tls_directory=tls_directory)


objects = [types.SimpleNamespace(connect=connect, get_prefix_range=tillerkv.get_prefix_range)]


def decode_value(fields):
    if "bytes" in fields:
        return bytes.fromhex(fields["bytes"])
    return int(fields["int"]) if "int" in fields else fields


def encode_value(value):
    if isinstance(value, bytes):
        return {"bytes": value.hex()}
    objects.append(value)
    return {"object": len(objects) - 1, "class": type(value).__name__}


def send_reply(reply):
    print(json.dumps(reply, default=encode_value), flush=True)


async def call_function(tx):
    send_reply({"call": tx})
    if await serve_requests():
        raise FunctionError


async def call_method(target, method, arguments):
    member = getattr(objects[target], method)
    if method == "begin":
        return member(arguments[0], allow_stale=arguments[1])
    if method == "run":
        arguments.insert(0, call_function)
    result = member(*arguments) if callable(member) else member
    return await result if inspect.iscoroutine(result) else result


async def serve_requests():
    """Returns whether the transaction function has failed."""
    while line := sys.stdin.readline():
        request = json.loads(line, object_hook=decode_value)
        if "has_failed" in request:
            return request["has_failed"]
        try:
            send_reply({"result": await call_method(**request)})
        except FunctionError:
            send_reply({"has_failed": True})
        except tillerkv.Error as error:
            fields = {name: getattr(error, name) for name in ERROR_FIELDS}
            send_reply({"error": fields | {"class": type(error).__name__, "message": str(error)}})
    return False


asyncio.run(serve_requests())
