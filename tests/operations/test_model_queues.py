"""Each message takes effect once, in its queue or as a dead letter, while servers and consumers are restarted."""

import asyncio
import collections
import contextlib
import random
import struct
import time

import tillerkv
import tillerkv.aio
from model_faults import wait_for_recovery
from row_model import SEED, TIMEOUT, shuffle_steps

QUEUE, DEAD_QUEUE = b"jobs", b"jobs/dead"
MESSAGE_IDS = [b"player-%d" % index for index in range(8)]
MAX_ATTEMPT_COUNT = 2
# The claims of a consumer that has stopped expire after this many seconds.
CLAIM_TIMEOUT = 5


class QueueModel:
    """A handler counts its commits in the row `QUEUE=VALUE`."""

    def __init__(self, db):
        self.db, self.generator = db, random.Random(SEED)
        self.live_values, self.poison_values = set(), set()
        self.start_counts = collections.Counter()
        self.value_count = 0

    def create_value(self):
        self.value_count += 1
        return b"<value-%d>" % self.value_count

    async def enqueue_messages(self):
        """Uses each of MESSAGE_IDS, none of which may be pending. The first one always becomes a dead letter."""
        for message_id in self.generator.sample(MESSAGE_IDS + [None] * 8, len(MESSAGE_IDS) + 8):
            if message_id in MESSAGE_IDS[1:] and self.generator.random() < 0.5:
                timer = (QUEUE, self.create_value(), time.time() + 3600, message_id)
                await self.db.run(lambda transaction: transaction.enqueue(*timer), TIMEOUT)
                if self.generator.random() < 0.3:
                    await self.db.run(lambda transaction: transaction.cancel_message(QUEUE, message_id), TIMEOUT)
                    continue
            self.live_values.add(value := self.create_value())
            if message_id == MESSAGE_IDS[0] or self.generator.random() < 0.5:
                self.poison_values.add(value)
            await self.db.run(lambda transaction: transaction.enqueue(QUEUE, value, None, message_id), TIMEOUT)

    def handle_message(self, transaction, message):
        self.start_counts[message.value] += 1
        transaction.add(QUEUE + b"=" + message.value, 1)
        if message.value in self.poison_values:
            raise ValueError(f"message {message.value} always fails")

    def handle_dead_letter(self, transaction, message):
        transaction.add(DEAD_QUEUE + b"=" + message.value, 1)

    async def read_prefix(self, prefix):
        async def read_rows(transaction):
            return await transaction.get_range(*tillerkv.get_prefix_range(prefix))

        return await self.db.run(read_rows, TIMEOUT)

    async def read_commit_counts(self, queue):
        rows = await self.read_prefix(queue + b"=")
        return collections.Counter({key[len(queue) + 1 :]: struct.unpack("<q", value)[0] for key, value in rows})

    async def is_queue_drained(self):
        """Whether each message was handled, or is a dead letter. No consumer of DEAD_QUEUE may be running."""
        dead_letters = b"".join(value for _, value in await self.read_prefix(DEAD_QUEUE + b"\0"))
        unhandled_values = self.live_values - (await self.read_commit_counts(QUEUE)).keys()
        return all(value in dead_letters for value in unhandled_values)

    async def is_dead_queue_empty(self):
        return not await self.read_prefix(DEAD_QUEUE + b"\0")

    async def check_effects(self):
        handled_counts, dead_counts = await self.read_commit_counts(QUEUE), await self.read_commit_counts(DEAD_QUEUE)
        assert handled_counts + dead_counts == collections.Counter(self.live_values)
        assert handled_counts and self.poison_values and self.poison_values <= dead_counts.keys()
        assert [value for value in dead_counts if self.start_counts[value] < MAX_ATTEMPT_COUNT] == []


async def wait_for_condition(is_true):
    async with asyncio.timeout(TIMEOUT):
        while not await is_true():
            await asyncio.sleep(0.05)


@contextlib.asynccontextmanager
async def run_consumers(cluster, queue, handler, max_attempt_count=MAX_ATTEMPT_COUNT):
    """Runs a sequential and a concurrent consumer, and closes their client at the end of the block."""

    async def call_handler(transaction, message):
        await asyncio.sleep(0.02)  # Faults and the close then meet running handlers.
        handler(transaction, message)

    async with asyncio.TaskGroup() as consumers, tillerkv.aio.connect(cluster.addresses) as db:
        for concurrency in (32, 1):
            options = {"max_attempts": max_attempt_count, "concurrency": concurrency}
            consumers.create_task(db.consume(queue, call_handler, CLAIM_TIMEOUT, **options))
        await asyncio.sleep(0)  # The consumers start before the block can close their client.
        yield


def restart_servers(cluster, servers):
    for server in servers:
        server.stop_process()
    for server in servers:
        server.start_if_stopped()
    wait_for_recovery(cluster)


async def compare_queues(cluster):
    selectors = [lambda: [cluster.get_leader()], lambda: shuffle_steps(cluster.tables)[:1], lambda: cluster.servers]
    async with tillerkv.aio.connect(cluster.addresses) as db:
        model = QueueModel(db)
        for select_servers in shuffle_steps(selectors):
            servers = select_servers()
            async with run_consumers(cluster, QUEUE, model.handle_message):
                await model.enqueue_messages()
            async with run_consumers(cluster, QUEUE, model.handle_message):
                await asyncio.to_thread(restart_servers, cluster, servers)
                await wait_for_condition(model.is_queue_drained)
        # Dead letters of different rounds share their IDs.
        servers = [cluster.get_leader()]
        async with run_consumers(cluster, DEAD_QUEUE, model.handle_dead_letter, max_attempt_count=1000):
            await asyncio.sleep(model.generator.uniform(0, 0.1))
            await asyncio.to_thread(restart_servers, cluster, servers)
            await wait_for_condition(model.is_dead_queue_empty)
        await model.check_effects()


def test_messages_and_dead_letters_take_effect_once_under_restarts(start_cluster):
    print(f"TILLERKV_TEST_SEED={SEED}")
    asyncio.run(compare_queues(start_cluster()))
