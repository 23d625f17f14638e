"""Hosts one player's actor. Usage: actor_server.py ADDRESSES PLAYER

Commands, one on each input line: `mint ITEM`, `give ITEM PLAYER`. Events are printed as they happen.

Every action reads the inventory inside its transaction, because the actor is not its only writer: an operator can
restore or repair it. The session fences every older copy of the actor. Other players reach it through its mailbox.
"""

import asyncio
import math
import sys

import tillerkv
import tillerkv.aio


def get_inventory_prefix(player: str) -> bytes:
    return f"arcade/inventory/{player}/".encode()


def get_mailbox_prefix(player: str) -> bytes:
    return f"arcade/mailbox/{player}/".encode()


class Actor:
    def __init__(self, player: str, session: tillerkv.aio.Session) -> None:
        self.player = player
        self.session = session
        self.prefix = get_inventory_prefix(player)

    def print_event(self, event: str) -> None:
        print(f"{self.player} {event}", flush=True)

    async def print_inventory(self) -> None:
        rows = await self.session.run(lambda tx: tx.get_range(*tillerkv.get_prefix_range(self.prefix)))
        self.print_event(f"started with {[key.removeprefix(self.prefix).decode() for key, _ in rows]}")

    async def mint_item(self, item: str) -> None:
        await self.session.run(lambda tx: tx.set(self.prefix + item.encode(), b""))
        self.print_event(f"minted {item}")

    async def give_item(self, item: str, recipient: str) -> None:
        async def send_item(tx: tillerkv.aio.Transaction) -> bool:
            if await tx.get(self.prefix + item.encode()) is None:
                return False
            tx.clear(self.prefix + item.encode())
            tx.append_row(get_mailbox_prefix(recipient), item.encode())
            return True

        is_sent = await self.session.run(send_item)
        self.print_event(f"gave {item} to {recipient}" if is_sent else f"refused: the inventory has no {item}")

    async def take_mail(self, tx: tillerkv.aio.Transaction) -> tuple[list[str], tillerkv.aio.Watch]:
        mailbox = tillerkv.get_prefix_range(get_mailbox_prefix(self.player))
        rows = await tx.get_range(*mailbox)
        for key, item in rows:
            tx.clear(key)
            tx.set(self.prefix + item, b"")
        return [item.decode() for _, item in rows], tx.watch_range(*mailbox, timeout=math.inf)

    async def serve_mailbox(self) -> None:
        while True:
            items, watch = await self.session.run(self.take_mail)
            for item in items:
                self.print_event(f"received {item}")
            await watch.wait()

    async def serve_commands(self) -> None:
        commands = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(commands), sys.stdin)
        async for line in commands:
            match line.decode(errors="replace").split():
                case ["mint", item]:
                    await self.mint_item(item)
                case ["give", item, recipient] if recipient.isalnum():
                    await self.give_item(item, recipient)
                case words:
                    self.print_event(f"refused {' '.join(words)!r}")


async def run_actor(addresses: str, player: str) -> None:
    """Any other error, an unknown outcome included, ends the process."""
    async with tillerkv.aio.connect(addresses) as db:
        actor = Actor(player, await db.open_session(f"arcade/{player}".encode()))
        try:
            await actor.print_inventory()
            tasks = [asyncio.create_task(actor.serve_commands()), asyncio.create_task(actor.serve_mailbox())]
            try:
                await next(asyncio.as_completed(tasks))
            finally:
                for task in tasks:
                    task.cancel()
        except tillerkv.SessionFencedError:
            actor.print_event("stopped: a newer copy holds the session")


if __name__ == "__main__":
    if len(sys.argv) != 3 or not sys.argv[2].isalnum():
        sys.exit("Usage: actor_server.py ADDRESSES PLAYER, where PLAYER is alphanumeric")
    asyncio.run(run_actor(sys.argv[1], sys.argv[2]))
