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
MAX_NAME_LENGTH = 100  # In bytes: a player's name is a part of a client ID.
# Keeps a transaction below the limit on its writes, whatever the size of the mailbox.
MAX_MAIL_BATCH_SIZE = 1000


def is_valid_name(name: str) -> bool:
    return name.isalnum() and len(name.encode()) <= MAX_NAME_LENGTH


def get_inventory_prefix(player: str) -> bytes:
    return f"arcade/inventory/{player}/".encode()


def get_mailbox_prefix(player: str) -> bytes:
    return f"arcade/mailbox/{player}/".encode()


def decode_item_count(value: bytes | None) -> int:
    """An inventory row's `value` is the decimal number of items with its name, or empty for one item."""
    return 0 if value is None else int(value or b"1")


class Actor:
    """The methods that take `tx` are actions. An action may run more than once, so it returns its event."""

    def __init__(self, player: str, session: tillerkv.aio.Session) -> None:
        self.player = player
        self.session = session
        self.prefix = get_inventory_prefix(player)

    async def list_items(self, tx: Transaction) -> str:
        rows = await tx.get_range(*tillerkv.get_prefix_range(self.prefix))
        counts = {key.removeprefix(self.prefix).decode(): decode_item_count(value) for key, value in rows}
        return f"started with {counts}"

    async def change_item_count(self, item: bytes, delta: int, tx: Transaction) -> bool:
        """Returns False, and writes nothing, if `delta` would make the count of `item` negative."""
        key = self.prefix + item
        item_count = decode_item_count(await tx.get(key)) + delta
        if item_count > 0:
            tx.set(key, b"%d" % item_count if item_count > 1 else b"")
        elif item_count == 0:
            tx.clear(key)
        return item_count >= 0

    async def mint_item(self, item: str, tx: Transaction) -> str:
        await self.change_item_count(item.encode(), 1, tx)
        return f"minted {item}"

    async def give_item(self, item: str, recipient: str, tx: Transaction) -> str:
        if not await self.change_item_count(item.encode(), -1, tx):
            return f"refused: the inventory has no {item}"
        tx.append_row(get_mailbox_prefix(recipient), item.encode())
        return f"gave {item} to {recipient}"

    async def take_mail(self, tx: Transaction) -> tuple[list[str], tillerkv.aio.Watch | None]:
        """Returns no watch if the mailbox may hold more rows."""
        mailbox = tillerkv.get_prefix_range(get_mailbox_prefix(self.player))
        rows = await tx.get_range(*mailbox, limit=MAX_MAIL_BATCH_SIZE)
        for key, item in rows:
            tx.clear(key)
            await self.change_item_count(item, 1, tx)
        watch = tx.watch_range(*mailbox, timeout=math.inf) if len(rows) < MAX_MAIL_BATCH_SIZE else None
        return [f"received {item.decode()}" for _, item in rows], watch

    def print_event(self, event: str) -> None:
        print(f"{self.player} {event}", flush=True)

    async def run_action(self, action: Callable[[Transaction], Awaitable[str]]) -> None:
        self.print_event(await self.session.run(action))

    async def serve_mailbox(self) -> None:
        while True:
            events, watch = await self.session.run(self.take_mail)
            for event in events:
                self.print_event(event)
            if watch is not None:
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
