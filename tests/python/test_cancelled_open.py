"""A cancelled or interrupted `open_session` or `delete_client` fences no session that is opened afterwards."""

import asyncio
import contextlib
import signal
import socket
import threading

import pytest
from local_cluster import wait_until
from test_interruption import TIMEOUT, add_one

import tillerkv
import tillerkv.aio


@pytest.fixture
def listener():
    """A node's address that answers only in `check_newer_session`."""
    with socket.create_server(("127.0.0.1", 0)) as server_socket:
        yield server_socket


async def check_newer_session(session, listener, cluster, run_transaction):
    async def copy_bytes(reader, writer):
        try:
            while data := await reader.read(65536):
                writer.write(data)
        finally:
            writer.close()

    async def forward_connection(reader, writer):
        node_reader, node_writer = await asyncio.open_connection(*cluster.node_addresses[0].split(":"))
        await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer), return_exceptions=True)

    with contextlib.closing(await asyncio.start_server(forward_connection, sock=listener)):
        for _ in range(10):  # The opening would take two round trips.
            await run_transaction()
    session.run(add_one, TIMEOUT)


@pytest.mark.parametrize("method_name", ["open_session", "delete_client"])
def test_cancelled_call_fences_no_newer_session(db, shared_cluster, client_id, listener, method_name):
    async def cancel_open():
        async with tillerkv.aio.connect("%s:%d" % listener.getsockname()) as database:
            task = asyncio.create_task(getattr(database, method_name)(client_id, TIMEOUT))
            await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
            session = db.open_session(client_id)
            await check_newer_session(session, listener, shared_cluster, lambda: database.run(add_one, TIMEOUT))

    asyncio.run(cancel_open())


def test_interrupted_open_fences_no_newer_session(db, shared_cluster, client_id, listener, request):
    def interrupt_open(number, frame):
        if frame.f_back.f_code.co_name == "open_session" and not is_interrupted.is_set():
            is_interrupted.set()
            raise KeyboardInterrupt

    def send_signal():
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        return is_interrupted.wait(0.1)

    is_interrupted = threading.Event()
    previous_handler = signal.signal(signal.SIGUSR1, interrupt_open)
    request.addfinalizer(lambda: signal.signal(signal.SIGUSR1, previous_handler))
    thread = threading.Timer(0.1, wait_until, [send_signal, "the interruption"])
    with tillerkv.connect("%s:%d" % listener.getsockname()) as database:
        thread.start()
        with pytest.raises(KeyboardInterrupt):
            database.open_session(client_id, TIMEOUT)
        thread.join()
        session = db.open_session(client_id)
        asyncio.run(
            check_newer_session(
                session, listener, shared_cluster, lambda: asyncio.to_thread(database.run, add_one, TIMEOUT)
            )
        )
