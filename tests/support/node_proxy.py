"""A proxy in front of a node, which holds a command at one of its requests."""

import contextlib
import select
import socket
import socketserver
import threading


def has_peer_closed(connection):
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


@contextlib.contextmanager
def start_node_proxy(node, request_pattern):
    """Puts a proxy at the address of `node`, which discards requests with `request_pattern` until `allows_request`.

    The node listens on an address that no client learns. The cluster may still list any that it has advertised.
    It always discards those of a closed connection: a killed process can leave a repetition unread in the socket.
    """
    host, port = node.address.split(":")
    hidden_host, original_argv = "127.0.0.2", node.argv

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection((hidden_host, int(port))) as upstream:
                peers = {self.request: upstream, upstream: self.request}
                while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 16):
                    is_match = source is self.request and request_pattern.search(data)
                    if is_match and (not proxy.allows_request or has_peer_closed(source)):
                        proxy.has_discarded_request.set()
                        return
                    peers[source].sendall(data)

    class Proxy(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 128

    node.stop_process()
    node.argv = [*original_argv, "--advertise", node.address]
    node.argv[node.argv.index("--listen") + 1] = f"{hidden_host}:{port}"
    with Proxy((host, int(port)), Handler) as proxy:
        proxy.address, proxy.allows_request, proxy.has_discarded_request = node.address, False, threading.Event()
        threading.Thread(target=proxy.serve_forever).start()
        try:
            node.start_if_stopped()
            yield proxy
        finally:
            proxy.shutdown()
    node.stop_process()
    node.argv = original_argv
    node.start_if_stopped()
