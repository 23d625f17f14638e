"""The rules of the game: players mint items, and give them to each other through mailboxes.

An actor keeps no state of its own. Its session holds its rows in memory, so reading them needs no message, and stays
correct when another player or an operator writes to them. A function that takes `tx` may run more than once.
"""

import json

import tillerkv
from tillerkv.aio import Transaction

MAX_NAME_BYTES = 100  # A player's name is a part of a client ID.
# Keeps a transaction below the limit on its writes, whatever the size of the mailbox.
MAX_MAIL_BATCH_SIZE = 1000


def is_valid_name(name: str) -> bool:
    return name.isalnum() and len(name.encode()) <= MAX_NAME_BYTES


def get_actor_id(player: str) -> bytes:
    """Returns the client ID of the player's session, which is also the prefix of the player's rows."""
    return f"arcade/{player}/".encode()


async def change_item_count(tx: Transaction, actor_id: bytes, item: bytes, delta: int) -> bool:
    """Returns False, and writes nothing, if `delta` would make the count of `item` negative."""
    key = actor_id + b"item/" + item
    item_count = int(await tx.get(key) or 0) + delta
    if item_count > 0:
        tx.set(key, b"%d" % item_count)
    elif item_count == 0:
        tx.clear(key)
    return item_count >= 0


async def take_mail(tx: Transaction, actor_id: bytes) -> bool:
    """Returns True if the mailbox may hold more rows."""
    rows = await tx.get_range(*tillerkv.get_prefix_range(actor_id + b"mail/"), limit=MAX_MAIL_BATCH_SIZE)
    for key, item in rows:
        tx.clear(key)
        await change_item_count(tx, actor_id, item, 1)
    return len(rows) == MAX_MAIL_BATCH_SIZE


async def execute_command(tx: Transaction, actor_id: bytes, words: list[str]) -> str:
    match words:
        case ["list"]:
            prefix = actor_id + b"item/"
            rows = await tx.get_range(*tillerkv.get_prefix_range(prefix))
            return "ok " + json.dumps({key.removeprefix(prefix).decode(): int(count) for key, count in rows})
        case ["mint", item] if is_valid_name(item):
            await change_item_count(tx, actor_id, item.encode(), 1)
            return "ok"
        case ["give", item, recipient] if is_valid_name(item) and is_valid_name(recipient):
            if not await change_item_count(tx, actor_id, item.encode(), -1):
                return f"refused: the inventory has no {item}"
            if get_actor_id(recipient) == actor_id:  # A session gets no "written" event for its own commits.
                await change_item_count(tx, actor_id, item.encode(), 1)
            else:
                tx.append_row(get_actor_id(recipient) + b"mail/", item.encode())
            return "ok"
    return "refused: expected list, mint ITEM or give ITEM PLAYER"


async def execute_request(tx: Transaction, actor_id: bytes, number: int, words: list[str]) -> str:
    """A player whose engine dies sends the same request to the next one, and gets the stored reply if there is one."""
    last_number, last_reply = json.loads(await tx.get(actor_id + b"request") or b'[-1, ""]')
    if number <= last_number:
        return str(last_reply) if number == last_number else f"refused: the last request has the number {last_number}"
    reply = await execute_command(tx, actor_id, words)
    tx.set(actor_id + b"request", json.dumps([number, reply]).encode())
    return reply
