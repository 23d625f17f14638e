"""The driver for tillerkv.aio. ../remote_client.py describes the protocol."""

import asyncio
import functools
import inspect
import json
import sys
import types
import weakref

import tillerkv.aio

ERROR_FIELDS = ["code", "is_retryable", "client_id", "sequence", "version", "conflict_range", "owner"]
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
# By request ID: the message that ends the running transaction function.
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
    if isinstance(value, tillerkv.Error):
        return {"error_value": encode_error(value)}
    objects.append(value)
    return {"object": len(objects) - 1, "class": value.__class__.__name__}


def encode_records(value):
    if isinstance(value, tillerkv.Change):
        return {"change": value}
    if isinstance(value, tillerkv.LeaseRecord):
        return {"lease_record": value}
    return list(map(encode_records, value)) if isinstance(value, list | tillerkv.ActorHostRecord) else value


def encode_error(error):
    fields = {name: encode_records(getattr(error, name, None)) for name in ERROR_FIELDS}
    return fields | {"class": type(error).__name__, "message": str(error)}


def send_reply(reply):
    print(json.dumps(reply, default=encode_value), flush=True)


async def call_function(request_id, tx, message=None):
    send_reply({"id": request_id, "call": weakref.proxy(tx), "message": message})
    function_results[request_id] = asyncio.get_running_loop().create_future()
    ending = await asyncio.shield(function_results[request_id])
    if ending["has_failed"]:
        raise FunctionError
    return ending["result"]


async def call_method(request_id, target, method, arguments):
    if method in ("run", "submit") and isinstance(target, tillerkv.aio.ActorHost):
        options = dict(zip(["timeout", "request_id", "prefetch", "record"], arguments[1:]))
        return await target.run(arguments[0], functools.partial(call_function, request_id), **options)
    if method in ("run", "submit"):
        return await target.run(functools.partial(call_function, request_id), arguments[0], record=arguments[1])
    if method == "open_sessions":
        arguments[0] = dict(arguments[0])
    if method == "consume":
        arguments.insert(1, functools.partial(call_function, request_id))
    if method == "repack":
        return tillerkv.tuple.pack(tillerkv.tuple.unpack(*arguments))
    if method == "iterate_range":  # The iterator stays in `objects`, so it must hold the proxy.
        return tillerkv.aio.Transaction.iterate_range(target, *arguments[:3], snapshot=arguments[3])
    if method == "read_page":
        return [row for _ in range(100) if (row := await anext(target, None))]
    if method == "next":
        return await anext(target, None)
    member = getattr(target, method)
    result = member(**dict(zip(inspect.signature(member).parameters, arguments))) if callable(member) else member
    return await result if inspect.iscoroutine(result) else result


async def serve_request(request):
    try:
        target = objects[request["target"]]
        reply = {
            "result": encode_records(await call_method(request["id"], target, request["method"], request["arguments"]))
        }
    except FunctionError:
        reply = {"has_failed": True}
    except ReferenceError:
        # A `run` can end, and free its transaction, while the test's function is still running.
        reply = {"error": encode_error(tillerkv.InvalidArgumentError("the transaction has ended"))}
    except tillerkv.Error as error:
        reply = {"error": encode_error(error)}
    send_reply(reply | {"id": request["id"]})


async def serve_requests():
    lines = asyncio.StreamReader(limit=MAX_LINE_BYTES)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with asyncio.TaskGroup() as tasks:
        async for line in lines:
            request = json.loads(line, object_hook=decode_value)
            if "has_failed" in request:
                function_results.pop(request["id"]).set_result(request)
            else:
                tasks.create_task(serve_request(request))


asyncio.run(serve_requests())
