"""One of the game's engines. Usage: engine.py ADDRESSES NAME [LEASE_TTL]

It prints its address. A request is a line `PLAYER NUMBER COMMAND`, and each player's numbers ascend.
After the reply `retry` or a lost connection, the player looks up its engine again and repeats the request.
"""

import asyncio
import contextlib
import hashlib
import math
import socket
import sys

import actor

import tillerkv
import tillerkv.aio
from tillerkv.aio import Database, OwnerLease, Session

DEFAULT_LEASE_TTL = 0.5
LEASE_PREFIX = b"arcade/"
RETRY_DELAY = 0.05


def choose_engine(actor_id: bytes, leases: list[tillerkv.LeaseRecord]) -> tillerkv.LeaseRecord | None:
    """Rendezvous hashing: everyone who sees the same live leases chooses the same one."""
    engines = [lease for lease in leases if lease.is_live and lease.name.startswith(LEASE_PREFIX)]
    return max((hashlib.blake2b(actor_id + lease.name).digest(), lease) for lease in engines)[1] if engines else None


class Engine:
    def __init__(self, db: Database, lease: OwnerLease, tasks: asyncio.TaskGroup) -> None:
        self.db = db
        self.lease = lease
        self.tasks = tasks
        self.sessions: dict[bytes, Session] = {}

    def add_session(self, session: Session) -> Session:
        """A player's request and a takeover may both have claimed the actor. The later claim fences the earlier one."""
        current = self.sessions.get(session.client_id)
        if current and current.generation > session.generation:
            return current
        self.sessions[session.client_id] = session
        self.tasks.create_task(self.deliver_mail(session))
        return session

    def remove_session(self, session: Session) -> None:
        if self.sessions.get(session.client_id) is session:
            del self.sessions[session.client_id]

    async def deliver_mail(self, session: Session) -> None:
        while True:
            try:
                if not await session.run(lambda tx: actor.take_mail(tx, session.client_id)):
                    return
            except tillerkv.SessionFencedError:
                return self.remove_session(session)
            except tillerkv.Error:
                await asyncio.sleep(RETRY_DELAY)

    async def handle_session_events(self) -> None:
        async for session, kind in self.db.read_session_events():
            if kind == "written":
                self.tasks.create_task(self.deliver_mail(session))
            else:
                self.remove_session(session)

    async def take_over_actors(self) -> None:
        """Claims this engine's share of all ended leases, because another engine may have died during a takeover."""
        leases = await self.db.list_leases()
        share = {
            actor_id: [tillerkv.get_prefix_range(actor_id)]
            for ended in leases
            if not ended.is_live and ended.name.startswith(LEASE_PREFIX)
            for actor_id in await self.db.list_sessions(ended.id)
            if (engine := choose_engine(actor_id, leases)) and engine.id == self.lease.id
        }
        failure = None
        async for _, result in self.db.open_sessions(share, lease=self.lease):
            if isinstance(result, Session):
                self.add_session(result)
            elif not isinstance(result, tillerkv.SessionOwnedError):
                failure = result
        if failure:
            raise failure

    async def follow_leases(self) -> None:
        while True:
            with contextlib.suppress(tillerkv.Error):
                async for _ in self.db.watch_leases():
                    await self.take_over_actors()
            await asyncio.sleep(RETRY_DELAY)

    async def answer_request(self, words: list[str]) -> str:
        if len(words) < 3 or not actor.is_valid_name(words[0]) or not words[1].isdecimal() or len(words[1]) > 20:
            return "refused: expected PLAYER NUMBER COMMAND"
        actor_id = actor.get_actor_id(words[0])
        try:
            session = self.sessions.get(actor_id) or self.add_session(
                await self.db.open_session(
                    actor_id, cache_ranges=[tillerkv.get_prefix_range(actor_id)], lease=self.lease
                )
            )
            return await session.run(lambda tx: actor.execute_request(tx, actor_id, int(words[1]), words[2:]))
        except tillerkv.Error:
            return "retry"

    async def serve_player(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # ValueError: the line is too long.
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, ValueError):
            async for line in reader:
                reply = await self.answer_request(line.decode(errors="replace").split())
                writer.write(reply.encode() + b"\n")
                await writer.drain()


async def run_engine(addresses: str, name: str, lease_ttl: float = DEFAULT_LEASE_TTL) -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    address = "{}:{}".format(*listener.getsockname())
    async with tillerkv.aio.connect(addresses) as db:
        lease = await db.open_lease(LEASE_PREFIX + name.encode(), ttl=lease_ttl, value=address.encode())
        try:
            async with asyncio.TaskGroup() as tasks:
                engine = Engine(db, lease, tasks)
                tasks.create_task(engine.handle_session_events())
                tasks.create_task(engine.follow_leases())
                with contextlib.closing(await asyncio.start_server(engine.serve_player, sock=listener, backlog=1024)):
                    print(address, flush=True)
                    await lease.wait_until_ended(timeout=math.inf)
                    raise tillerkv.LeaseEndedError
        except* tillerkv.LeaseEndedError:
            print("stopped: the lease has ended, and other engines take over the actors")


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit("Usage: engine.py ADDRESSES NAME [LEASE_TTL]")
    asyncio.run(run_engine(sys.argv[1], sys.argv[2], *map(float, sys.argv[3:])))
