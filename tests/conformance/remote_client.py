"""Presents a client in another language as the blocking Python interface, so that one set of tests covers all.

A driver process reads one JSON request from each line of its input, and writes a reply line with the same `id`:

    {"id": number, "target": object index, "method": name, "arguments": [...]}  ->  "result" or "error"

The methods, their positional arguments and their results are those of the blocking Python interface; a property is a
method without arguments, and object 0 is the module. Bytes are {"bytes": hex}, integers {"int": decimal}, tuples
arrays, and handles {"object": index, "class": name}. For each call of its function, `run` replies {"call": transaction}
and waits until {"has_failed": bool} arrives. A failed function makes `run` reply {"has_failed": true}.
With a `request_id`, that message also has the function's "result", and `run` replies with the call's.

A dictionary is an array of pairs, a LeaseRecord {"lease_record": fields}, and an error inside a result {"error_value":
fields}. A Change is {"change": fields}, with five fields for each mutation, of which the unused ones are null.
The method `next` of a stream or a change feed returns null at its end.

`consume` calls its handler in the same way, with the further field "message".
The module also has `repack`, which unpacks a tuple key and packs it again.
A driver serves requests concurrently. `submit` is a `run` that has started before the next request is served.
"""

import concurrent.futures
import functools
import inspect
import itertools
import json
import queue
import subprocess
import threading

import tillerkv

# JSON has no infinity.
MAX_TIMEOUT = 1e9
TUPLE_CLASS_BY_METHOD = {
    "commit_id": tillerkv.CommitId,
    "get_outcome": tillerkv.Outcome,
    "get_statistics": tillerkv.Statistics,
}


def encode_value(value):
    if isinstance(value, bytes):
        return {"bytes": value.hex()}
    if isinstance(value, RemoteObject):
        return {"object": value._index}
    if type(value) is int:
        return {"int": str(value)}
    if isinstance(value, (list, tuple)):
        return [encode_value(element) for element in value]
    return encode_value(list(value.items())) if isinstance(value, dict) else value


def decode_value(fields):
    if "lease_record" in fields:
        return tillerkv.LeaseRecord(*fields["lease_record"])
    if "change" in fields:
        *metadata, mutations = fields["change"]
        return tillerkv.Change(*metadata, list(map(tillerkv.Mutation._make, mutations)))
    if "error_value" in fields:
        return create_error(fields["error_value"])
    if "bytes" in fields:
        return bytes.fromhex(fields["bytes"])
    return int(fields["int"]) if "int" in fields else fields


def convert_result(method, result):
    """Restores the tuples, which JSON turns into lists."""
    if method == "get_statistics" and len(result) == len(tillerkv.ActorHostStatistics._fields):
        return tillerkv.ActorHostStatistics(*result)
    if method == "list_actor_hosts":
        return list(map(tillerkv.ActorHostRecord._make, result))
    if result is not None and method in TUPLE_CLASS_BY_METHOD:
        return TUPLE_CLASS_BY_METHOD[method](*result)
    if method in ("get_range", "read_page"):
        return [tuple(row) for row in result]
    if method == "iterate_range":
        return RowIterator(result)
    if method == "read":
        return result[0], [convert_result("get_range", rows) for rows in result[1]]
    return tuple(result) if method == "get_prefix_range" else result


def create_error(fields):
    """A driver names the class if its language has one for each code."""
    error_class = next(candidate for candidate in tillerkv.Error.__subclasses__() if candidate.code == fields["code"])
    assert fields.pop("class", error_class.__name__) == error_class.__name__
    error = error_class(fields.pop("message"))
    vars(error).update(fields, conflict_range=fields["conflict_range"] and tuple(fields["conflict_range"]))
    return error


class RangeIterator:
    """The interface of the result of `iterate_range`."""

    def read_page(self):
        """Returns some of the next rows, or none at the end."""


class RowIterator:
    """Unlike a generator, it asks the driver again after an error."""

    def __init__(self, pages):
        self._pages = pages
        self._rows = iter(())

    def __iter__(self):
        return self

    def __next__(self):
        return next(self._rows, None) or self._read_page()

    def _read_page(self):
        self._rows = iter(self._pages.read_page())
        return next(self._rows)


class RemoteObject:
    def __init__(self, driver, index, interface):
        self._driver = driver
        self._index = index
        self._interface = interface

    def __iter__(self):
        return self

    def __next__(self):
        element = self._driver.call_method(self._index, "next", {})
        if element is None:
            raise StopIteration
        return tuple(element) if isinstance(element, list) else element

    def __getattr__(self, method):
        member = getattr(self._interface, method)
        if isinstance(member, property):
            return self._driver.call_method(self._index, method, {})
        signature = inspect.signature(member if self._index == 0 else functools.partial(member, None))

        def call_method(*arguments, **keyword_arguments):
            binding = signature.bind(*arguments, **keyword_arguments)
            binding.apply_defaults()
            return self._driver.call_method(self._index, method, binding.arguments)

        return call_method


class Driver:
    def __init__(self, command, environment):
        self.process = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.module = RemoteObject(self, 0, tillerkv)
        self.request_ids = itertools.count()
        self.reply_queues = {}
        self.has_exited = False
        self.input_lock = threading.Lock()
        self.reader = threading.Thread(target=self.read_replies, daemon=True)
        self.reader.start()

    def stop_process(self):
        self.process.stdin.close()
        self.process.wait(timeout=120)
        self.reader.join()
        self.process.stdout.close()

    def send_message(self, message):
        with self.input_lock:
            self.process.stdin.write(json.dumps(message).encode() + b"\n")
            self.process.stdin.flush()

    def read_replies(self):
        for line in self.process.stdout:
            reply = json.loads(line, object_hook=self.decode_object)
            self.reply_queues[reply["id"]].put(reply)
        self.has_exited = True
        for replies in list(self.reply_queues.values()):
            replies.put({"has_exited": True})

    def decode_object(self, fields):
        if "object" in fields:
            return RemoteObject(self, fields["object"], getattr(tillerkv, fields["class"], RangeIterator))
        return decode_value(fields)

    def call_method(self, index, method, arguments):
        function = arguments.pop("fn", None) or arguments.pop("handler", None)
        if "ranges" in arguments:
            arguments["ranges"] = [tillerkv.Range(*bounds) for bounds in arguments["ranges"]]
        for name in {"ttl", "idle_timeout"} & arguments.keys():
            arguments[name] = float(arguments[name])
        has_request_id = arguments.get("request_id") is not None
        if arguments.get("timeout") is not None:
            arguments["timeout"] = min(float(arguments["timeout"]), MAX_TIMEOUT)
        request_id = next(self.request_ids)
        self.reply_queues[request_id] = queue.SimpleQueue()
        assert not self.has_exited
        encoded_arguments = encode_value(list(arguments.values()))
        self.send_message({"id": request_id, "target": index, "method": method, "arguments": encoded_arguments})
        if method != "submit":
            return self.receive_result(request_id, method, function, has_request_id)
        executor = concurrent.futures.ThreadPoolExecutor(1)
        future = executor.submit(self.receive_result, request_id, method, function, has_request_id)
        executor.shutdown(wait=False)
        return future

    def receive_result(self, request_id, method, function, has_request_id):
        while "call" in (reply := self.reply_queues[request_id].get()):
            messages = [tillerkv.Message(*reply["message"])] if reply.get("message") else []
            try:
                function_result, function_error = function(reply["call"], *messages), None
            except Exception as error:
                function_result, function_error = None, error
            result = encode_value(function_result) if has_request_id else None
            self.send_message({"id": request_id, "has_failed": function_error is not None, "result": result})
        del self.reply_queues[request_id]
        assert "has_exited" not in reply
        if "error" in reply:
            raise create_error(reply["error"])
        if "has_failed" in reply:
            raise function_error
        return (
            function_result
            if method in ("run", "submit") and not has_request_id
            else convert_result(method, reply["result"])
        )
