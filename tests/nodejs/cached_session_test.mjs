// What only the cached sessions of Node.js have. test_package.py runs this file against an installed package.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";

import * as tillerkv from "tillerkv";

const db = tillerkv.connect(process.argv[2]);

// The session's client ID is also its only key.
async function openCounter() {
  const key = randomUUID();
  const session = await db.openSession(key, { cacheRanges: [tillerkv.getPrefixRange(key)] });
  const incrementCount = async (tx) => {
    const count = Number((await tx.get(key)) ?? 0) + 1;
    tx.set(key, String(count));
    return count;
  };
  return { session, incrementCount };
}

const waitForever = () => new Promise(() => undefined);

test("executes concurrent calls in call order", async () => {
  const { session, incrementCount } = await openCounter();
  const expectedCounts = Array.from({ length: 500 }, (_, index) => index + 1);
  assert.deepEqual(await Promise.all(expectedCounts.map(() => session.run(incrementCount))), expectedCounts);
});

test("checks its options", async () => {
  for (const cacheRanges of ["ab", ["a", "b"], [["a"]], [[1, 2]], [{ begin: "a", end: "b", limit: 1 }]]) {
    await assert.rejects(db.openSession("options", { cacheRanges }), TypeError);
  }
  const session = await db.openSession("options", { cacheRanges: [{ begin: "a", end: "b" }] });
  await assert.rejects(session.run(waitForever, { signal: true }), TypeError);
  const uncachedSession = await db.openSession("options");
  await assert.rejects(uncachedSession.run(waitForever, { signal: AbortSignal.abort() }), tillerkv.RunCancelledError);
});

test("reports the timeout while the function runs", async () => {
  const { session, incrementCount } = await openCounter();
  const call = session.run((tx) => incrementCount(tx).then(waitForever), { timeoutMs: 100 });
  await assert.rejects(call, { name: "RequestTimeoutError", isRetryable: true });
  assert.equal(await session.run(incrementCount), 1);
});

test("writes nothing for a call that is cancelled before its commit", async () => {
  const { session, incrementCount } = await openCounter();
  const controller = new AbortController();
  const cancelAndWait = async (tx) => {
    await incrementCount(tx);
    controller.abort();
    await waitForever();
  };
  const calls = [
    session.run(incrementCount, { signal: AbortSignal.abort() }),
    session.run(cancelAndWait, { signal: controller.signal }),
    session.run(waitForever, { signal: controller.signal }),
  ];
  await Promise.all(calls.map((call) => assert.rejects(call, { name: "RunCancelledError", isRetryable: true })));
  assert.equal(await session.run(incrementCount), 1);
});

test("reports the outcome or the identity of a commit that is cancelled after its submission", async () => {
  const { session, incrementCount } = await openCounter();
  const controller = new AbortController();
  const call = session.run(incrementCount, { signal: controller.signal });
  const laterCall = session.run(() => controller.abort());
  const isCommitted = await call.then(
    () => true,
    async (error) => {
      assert.ok(error instanceof tillerkv.UnknownOutcomeError);
      await laterCall;
      return (await db.getOutcome(error.clientId, error.sequence)).isCommitted;
    },
  );
  assert.equal(await session.run(incrementCount), isCommitted ? 2 : 1);
});

test("cancels the wait for a fence", async () => {
  const { session } = await openCounter();
  await assert.rejects(session.waitUntilFenced({ signal: AbortSignal.abort() }), tillerkv.WatchCancelledError);
});

test("a cached read that is not awaited fails the call", async () => {
  const { session, incrementCount } = await openCounter();
  const payGold = async (tx) => {
    if ((await tx.get(`${session.clientId}/gold`)) === undefined) throw new RangeError("no gold");
  };
  const buyItem = async (tx) => {
    payGold(tx).catch(() => undefined);
    tx.set(session.clientId, "100");
  };
  const buyItemDuringRead = (tx) => Promise.all([tx.get(session.clientId), buyItem(tx)]);
  for (const fn of [buyItem, async (tx) => buyItem(tx), buyItemDuringRead]) {
    for (let index = 0; index < 10; ++index) await assert.rejects(session.run(fn), /await every read/);
  }
  assert.equal(await session.run(incrementCount), 1);
});

test("reads that fail together cause no unhandled rejection", async () => {
  const { session, incrementCount } = await openCounter();
  const controller = new AbortController();
  let functionResult;
  const readAfterCancellation = async (tx) => {
    controller.abort();
    const reads = [tx.get("a"), tx.get("b"), tx.getMany(["c"]), tx.getRange("d", "e"), tx.read(["f"])];
    for (const read of reads) await read;
  };
  const call = session.run((tx) => (functionResult = readAfterCancellation(tx)), { signal: controller.signal });
  await assert.rejects(call, tillerkv.RunCancelledError);
  await assert.rejects(functionResult, tillerkv.RunCancelledError);
  assert.equal(await session.run(incrementCount), 1);
});
