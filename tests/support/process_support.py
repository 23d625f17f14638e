"""What the tests that run the tillerkv binary share."""

import contextlib
import glob
import pathlib
import random
import socket
import subprocess

ROOT = pathlib.Path(__file__).resolve().parents[2]
BINARY = ROOT / "build/release/tillerkv"
# Written by ./test before any test starts.
PACKAGES_DIRECTORY = ROOT / "build/packages"
DOTNET = ROOT / "build/dotnet-sdk/lib/dotnet/dotnet"
TIMEOUT_SECONDS = 120
PORT_COUNT = 20
# Below the ephemeral range, and below the ports that tests/cluster reserves.
BASE_PORTS = range(11000, 14000 - PORT_COUNT, PORT_COUNT + 1)
MAX_RESERVATION_COUNT = 4
# Listeners on the port after each recently returned range. They exclude other test processes from a range whose servers
# have not started yet, or are restarting.
reservations = []


def find_base_port():
    """Returns the first of PORT_COUNT free ports."""
    for base_port in random.sample(BASE_PORTS, k=len(BASE_PORTS)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            sockets.enter_context(socket.create_server(("127.0.0.1", base_port + PORT_COUNT)))
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
            reservations.append(sockets.pop_all())
            if len(reservations) > MAX_RESERVATION_COUNT:
                reservations.pop(0).close()
            return base_port
    raise RuntimeError(f"no range of {PORT_COUNT} ports is free")


def list_server_files(table, pattern):
    """Unlike `Path.glob`, tolerates a directory that the running server deletes during the listing."""
    return [pathlib.Path(table.data_dir, name) for name in glob.glob(pattern, root_dir=table.data_dir)]


def run_binary(*arguments, text=True, **options):
    command = [BINARY, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=text, timeout=TIMEOUT_SECONDS, **options)


def get_dotnet_command(project_name):
    """Returns the command for a C# program that `./test dotnet` has built."""
    return [DOTNET, ROOT / f"build/dotnet/bin/{project_name}/release/{project_name}.dll"]
