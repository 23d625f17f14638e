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
    """Makes `node` advertise a proxy, which discards requests with `request_pattern` until `allows_request` is set.

    It always discards those of a closed connection: a killed process can leave a repetition unread in the socket.
    """
    host, port = node.address.split(":")

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as upstream:
                peers = {self.request: upstream, upstream: self.request}
                while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 16):
                    is_match = source is self.request and request_pattern.search(data)
                    if is_match and (not proxy.allows_request or has_peer_closed(source)):
                        proxy.has_discarded_request.set()
                        return
                    peers[source].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        proxy.daemon_threads, proxy.allows_request, proxy.has_discarded_request = True, False, threading.Event()
        proxy.address = f"127.0.0.1:{proxy.server_address[1]}"
        threading.Thread(target=proxy.serve_forever).start()
        try:
            node.stop_process()
            node.argv += ["--advertise", proxy.address]
            node.start_if_stopped()
            yield proxy
        finally:
            proxy.shutdown()
