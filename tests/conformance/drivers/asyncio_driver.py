"""The driver for tillerkv.aio. ../remote_client.py describes the protocol."""

import asyncio
import functools
import inspect
import json
import sys
import types
import weakref

import tillerkv.aio

ERROR_FIELDS = ["code", "is_retryable", "client_id", "sequence", "version", "conflict_range"]
MAX_LINE_BYTES = 1 << 28


class FunctionError(Exception):
    pass


def connect(addresses, cluster_id, tls_directory, cache_memory_bytes):
    return tillerkv.aio.connect(
        addresses, cluster_id=cluster_id, tls_directory=tls_directory, cache_memory_bytes=cache_memory_bytes
    )


objects = [
    types.SimpleNamespace(connect=connect, get_prefix_range=tillerkv.get_prefix_range, RunRecord=tillerkv.RunRecord)
]
# By request ID: whether the running transaction function has failed.
function_results = {}


def decode_value(fields):
    if "object" in fields:
        return objects[fields["object"]]
    if "bytes" in fields:
        return bytes.fromhex(fields["bytes"])
    return int(fields["int"]) if "int" in fields else fields


def encode_value(value):
    if isinstance(value, bytes):
        return {"bytes": value.hex()}
    objects.append(value)
    return {"object": len(objects) - 1, "class": value.__class__.__name__}


def send_reply(reply):
    print(json.dumps(reply, default=encode_value), flush=True)


async def call_function(request_id, tx):
    send_reply({"id": request_id, "call": weakref.proxy(tx)})
    function_results[request_id] = asyncio.get_running_loop().create_future()
    if await asyncio.shield(function_results[request_id]):
        raise FunctionError


async def call_method(request_id, target, method, arguments):
    if method in ("run", "submit"):
        return await target.run(functools.partial(call_function, request_id), arguments[0], record=arguments[1])
    if method == "begin":
        return target.begin(arguments[0], allow_stale=arguments[1])
    if method == "open_session":
        return await target.open_session(*arguments[:2], cache_ranges=arguments[2], pipeline_depth=arguments[3])
    member = getattr(target, method)
    result = member(*arguments) if callable(member) else member
    return await result if inspect.iscoroutine(result) else result


async def serve_request(request):
    try:
        target = objects[request["target"]]
        reply = {"result": await call_method(request["id"], target, request["method"], request["arguments"])}
    except FunctionError:
        reply = {"has_failed": True}
    except tillerkv.Error as error:
        fields = {name: getattr(error, name) for name in ERROR_FIELDS}
        reply = {"error": fields | {"class": type(error).__name__, "message": str(error)}}
    send_reply(reply | {"id": request["id"]})


async def serve_requests():
    lines = asyncio.StreamReader(limit=MAX_LINE_BYTES)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with asyncio.TaskGroup() as tasks:
        async for line in lines:
            request = json.loads(line, object_hook=decode_value)
            if "has_failed" in request:
                function_results.pop(request["id"]).set_result(request["has_failed"])
            else:
                tasks.create_task(serve_request(request))


asyncio.run(serve_requests())
