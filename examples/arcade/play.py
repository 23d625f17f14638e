"""Starts three engines, lets players pass items around, and kills each engine in turn. Usage: play.py [ADDRESSES]"""

import asyncio
import collections
import contextlib
import json
import pathlib
import random
import subprocess
import sys
import time

from actor import get_actor_id
from engine import RETRY_DELAY, choose_engine

import tillerkv
import tillerkv.aio

ENGINE_NAMES = ("north", "south", "west")
PLAYER_NAMES = [f"player{index}" for index in range(100)]
ARCADE_RANGE = tillerkv.get_prefix_range(b"arcade/")
REQUEST_TIMEOUT = 1.0
KILL_INTERVAL = 2.0


class Player:
    def __init__(self, db: tillerkv.aio.Database, name: str) -> None:
        self.db = db
        self.name = name
        self.request_count = 0
        self.longest_wait = 0.0
        self.minted_items: list[bytes] = []

    async def send_line(self, line: str) -> str:
        """A game would do this in its gateway, and keep the connection until a request fails."""
        actor_id = get_actor_id(self.name)
        lease = await self.db.get_owner(actor_id) or choose_engine(actor_id, await self.db.list_leases())
        if lease is None:
            return "retry"
        reader, writer = await asyncio.open_connection(*lease.value.decode().split(":"))
        with contextlib.closing(writer):
            writer.write(line.encode() + b"\n")
            return (await asyncio.wait_for(reader.readuntil(), REQUEST_TIMEOUT)).decode().strip()

    async def send_request(self, command: str) -> str:
        start_time = time.monotonic()
        while True:
            with contextlib.suppress(OSError, EOFError, tillerkv.Error):
                if (reply := await self.send_line(f"{self.name} {self.request_count} {command}")) != "retry":
                    break
            await asyncio.sleep(RETRY_DELAY)
        if not reply.startswith("ok"):
            raise RuntimeError(f"{self.name} got {reply!r} for {command!r}")
        self.request_count += 1
        self.longest_wait = max(self.longest_wait, time.monotonic() - start_time)
        return reply.removeprefix("ok")

    async def play_until(self, end: asyncio.Event) -> None:
        while not end.is_set():
            if items := json.loads(await self.send_request("list")):
                await self.send_request(f"give {random.choice(list(items))} {random.choice(PLAYER_NAMES)}")
            else:
                item = f"sword{self.request_count}of{self.name}"
                await self.send_request(f"mint {item}")
                self.minted_items.append(item.encode())
            await asyncio.sleep(random.uniform(0, 0.5))


def start_engine(addresses: str, name: str, cleanup: contextlib.AsyncExitStack) -> subprocess.Popen[bytes]:
    command = [sys.executable, str(pathlib.Path(__file__).with_name("engine.py")), addresses, name]
    process = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    cleanup.callback(process.kill)
    return process


async def wait_for_replies(players: list[Player]) -> None:
    for player, request_count in [(player, player.request_count) for player in players]:
        while player.request_count == request_count:
            await asyncio.sleep(RETRY_DELAY)


async def count_items(db: tillerkv.aio.Database) -> collections.Counter[bytes]:
    counts: collections.Counter[bytes] = collections.Counter()
    for key, value in await (await db.snapshot()).get_range(*ARCADE_RANGE):
        match key.split(b"/", 3)[2:]:
            case [b"item", item]:
                counts[item] += int(value)
            case [b"mail", _]:
                counts[value] += 1
    return counts


async def play_game(addresses: str) -> None:
    async with tillerkv.aio.connect(addresses) as db, contextlib.AsyncExitStack() as cleanup:

        async def clear_game(tx: tillerkv.aio.Transaction) -> None:
            tx.clear_range(*ARCADE_RANGE)

        await db.run(clear_game)
        engines = {name: start_engine(addresses, name, cleanup) for name in ENGINE_NAMES}
        players = [Player(db, name) for name in PLAYER_NAMES]
        end = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            for player in players:
                tasks.create_task(player.play_until(end))
            await wait_for_replies(players)
            await asyncio.sleep(KILL_INTERVAL)
            for name, process in engines.items():
                for player in players:
                    player.longest_wait = 0
                process.kill()
                await asyncio.sleep(KILL_INTERVAL)
                await wait_for_replies(players)
                longest_wait = max(player.longest_wait for player in players)
                print(f"kill -9 of engine {name}: no player waited longer than {longest_wait:.2f} s", flush=True)
                start_engine(addresses, name, cleanup)
            end.set()
        minted_counts = collections.Counter(item for player in players for item in player.minted_items)
        if await count_items(db) != minted_counts:
            sys.exit("An item was lost or duplicated.")
        request_count = sum(player.request_count for player in players)
        print(f"After {request_count} requests, each of the {len(minted_counts)} items exists exactly once.")


if __name__ == "__main__":
    asyncio.run(play_game(sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7100,127.0.0.1:7101,127.0.0.1:7102"))
