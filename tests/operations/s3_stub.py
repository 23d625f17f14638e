"""The part of S3 that backups use, in memory on the loopback interface, with faults that MinIO does not have."""

import contextlib
import http.server
import threading
import urllib.parse


class S3Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.is_answering.wait()
        with self.server.lock:
            status, response = self.execute_request(urllib.parse.urlsplit(self.path), body)
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(response)))
            self.end_headers()
            self.wfile.write(response)

    do_GET = do_PUT = do_DELETE = handle_request

    def execute_request(self, url, body):
        objects, key = self.server.objects, url.path.removeprefix("/bucket/")
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, b""
        if self.command == "PUT":
            if self.server.fails_first_writes and key not in self.server.failed_keys:
                self.server.failed_keys.add(key)
                return 200, b"<Error><Code>InternalError</Code></Error>"
            if key in objects:
                return 412, b""
            objects[key] = body
            return 200, b""
        if url.query:
            query = dict(urllib.parse.parse_qsl(url.query))
            prefix = query.get("prefix", "")
            suffixes = [name.removeprefix(prefix) for name in objects if name.startswith(prefix)]
            names = {prefix + "".join(suffix.partition("/")[:2]) for suffix in suffixes}
            keys = "".join(f"<Key>{name}</Key>" for name in sorted(names) if name > query.get("start-after", ""))
            return 200, f"<ListBucketResult>{keys}</ListBucketResult>".encode()
        if key not in objects:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>"
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        return 206, objects[key][first : last + 1]

    def log_message(self, *arguments):
        pass


class S3Stub(http.server.ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), S3Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.lock = threading.Lock()
        self.objects = {}
        self.fails_first_writes = False
        self.failed_keys = set()
        self.is_answering = threading.Event()
        self.is_answering.set()


@contextlib.contextmanager
def start_s3_stub():
    with S3Stub() as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.is_answering.set()
            server.shutdown()
