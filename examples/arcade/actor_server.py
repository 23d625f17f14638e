"""Hosts one player's actor. Usage: actor_server.py ADDRESSES PLAYER

Commands, one on each input line: `mint ITEM`, `give ITEM PLAYER`. Events are printed as they happen.

The actor keeps no state of its own. Its session holds its rows in memory, so reading them in each action needs no
message, and stays correct when another player or an operator writes to them. The session also fences every older copy
of the actor. Other players reach it through its mailbox.
"""

import asyncio
import functools
import math
import sys
from collections.abc import Awaitable, Callable

import tillerkv
import tillerkv.aio
from tillerkv.aio import Transaction

MAX_PENDING_COMMANDS = 100
MAX_NAME_LENGTH = 100


def is_valid_name(name: str) -> bool:
    return name.isalnum() and len(name) <= MAX_NAME_LENGTH


def get_inventory_prefix(player: str) -> bytes:
    return f"arcade/inventory/{player}/".encode()


def get_mailbox_prefix(player: str) -> bytes:
    return f"arcade/mailbox/{player}/".encode()


class Actor:
    """The methods that take `tx` are actions. An action may run more than once, so it returns its event."""

    def __init__(self, player: str, session: tillerkv.aio.Session) -> None:
        self.player = player
        self.session = session
        self.prefix = get_inventory_prefix(player)

    async def list_items(self, tx: Transaction) -> str:
        rows = await tx.get_range(*tillerkv.get_prefix_range(self.prefix))
        return f"started with {[key.removeprefix(self.prefix).decode() for key, _ in rows]}"

    async def mint_item(self, item: str, tx: Transaction) -> str:
        tx.set(self.prefix + item.encode(), b"")
        return f"minted {item}"

    async def give_item(self, item: str, recipient: str, tx: Transaction) -> str:
        if await tx.get(self.prefix + item.encode()) is None:
            return f"refused: the inventory has no {item}"
        tx.clear(self.prefix + item.encode())
        tx.append_row(get_mailbox_prefix(recipient), item.encode())
        return f"gave {item} to {recipient}"

    async def take_mail(self, tx: Transaction) -> tuple[list[str], tillerkv.aio.Watch]:
        mailbox = tillerkv.get_prefix_range(get_mailbox_prefix(self.player))
        rows = await tx.get_range(*mailbox)
        for key, item in rows:
            tx.clear(key)
            tx.set(self.prefix + item, b"")
        return [f"received {item.decode()}" for _, item in rows], tx.watch_range(*mailbox, timeout=math.inf)

    def print_event(self, event: str) -> None:
        print(f"{self.player} {event}", flush=True)

    async def run_action(self, action: Callable[[Transaction], Awaitable[str]]) -> None:
        self.print_event(await self.session.run(action))

    async def serve_mailbox(self) -> None:
        while True:
            events, watch = await self.session.run(self.take_mail)
            for event in events:
                self.print_event(event)
            await watch.wait()

    async def serve_commands(self) -> None:
        """Starts each command without waiting for the previous one: the session keeps their order."""
        commands = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(commands), sys.stdin)
        free_slots = asyncio.Semaphore(MAX_PENDING_COMMANDS)
        async with asyncio.TaskGroup() as tasks:
            async for line in commands:
                match line.decode(errors="replace").split():
                    case ["mint", item] if is_valid_name(item):
                        action = functools.partial(self.mint_item, item)
                    case ["give", item, recipient] if is_valid_name(item) and is_valid_name(recipient):
                        action = functools.partial(self.give_item, item, recipient)
                    case words:
                        self.print_event(f"refused {' '.join(words)!r}")
                        continue
                await free_slots.acquire()
                tasks.create_task(self.run_action(action)).add_done_callback(lambda _: free_slots.release())

    async def stop_when_fenced(self) -> None:
        await self.session.wait_until_fenced(timeout=math.inf)
        raise tillerkv.SessionFencedError


async def run_actor(addresses: str, player: str) -> None:
    """Any error other than a fence, an unknown outcome included, ends the process."""
    own_ranges = [tillerkv.get_prefix_range(prefix(player)) for prefix in (get_inventory_prefix, get_mailbox_prefix)]
    async with tillerkv.aio.connect(addresses) as db:
        actor = Actor(player, await db.open_session(f"arcade/{player}".encode(), cache_ranges=own_ranges))
        try:
            await actor.run_action(actor.list_items)
            async with asyncio.TaskGroup() as tasks:
                background_tasks = [
                    tasks.create_task(actor.serve_mailbox()),
                    tasks.create_task(actor.stop_when_fenced()),
                ]
                await actor.serve_commands()
                for task in background_tasks:
                    task.cancel()
        except* tillerkv.SessionFencedError:
            actor.print_event("stopped: a newer copy holds the session")


if __name__ == "__main__":
    if len(sys.argv) != 3 or not is_valid_name(sys.argv[2]):
        sys.exit("Usage: actor_server.py ADDRESSES PLAYER, where PLAYER is alphanumeric")
    asyncio.run(run_actor(sys.argv[1], sys.argv[2]))
