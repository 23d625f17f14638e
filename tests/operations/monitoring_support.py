"""Requests to the endpoint of --metrics-listen."""

import contextlib
import http.client

from local_cluster import wait_until


def send_request(address, path, method="GET"):
    """Returns the status code and the body."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def get_metrics(server):
    lines = send_request(server.metrics_address, "/metrics")[1].splitlines()
    return {name: float(value) for name, value in (line.split() for line in lines if not line.startswith("#"))}


def wait_for_readiness(server, expected_status):
    def find_body():
        with contextlib.suppress(ConnectionError):
            status, body = send_request(server.metrics_address, "/health/ready")
            return status == expected_status and body

    return wait_until(find_body, f"readiness status {expected_status} of {server.address}")
