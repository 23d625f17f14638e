"""What the deployment tests share."""

import contextlib
import pathlib
import random
import socket
import subprocess

ROOT = pathlib.Path(__file__).parents[2]
BINARY = ROOT / "build/release/tillerkv"
TIMEOUT_SECONDS = 120
PORT_COUNT = 5


def find_base_port():
    """Returns the first of PORT_COUNT free ports below the ephemeral range."""
    while True:
        base_port = random.randrange(11000, 11190)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(base_port, base_port + PORT_COUNT):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port


def run_binary(*arguments, **options):
    command = [BINARY, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **options)
