// What only the Node.js package has. test_package.py runs this file against an installed package.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { Worker } from "node:worker_threads";

import * as tillerkv from "tillerkv";

const addresses = process.argv[2];
// Never closed: the process must exit anyway.
const db = tillerkv.connect(addresses.split(","));

async function incrementCount(tx) {
  const count = Number((await tx.get("count")) ?? 0) + 1;
  tx.set("count", String(count));
  return count;
}

function startWorker(body) {
  const source = `const { parentPort, workerData } = require("node:worker_threads");
    const db = require("tillerkv").connect(workerData);
    (async () => { ${body} })();`;
  return new Worker(source, { eval: true, workerData: addresses });
}

test("accepts strings and views of larger buffers", async () => {
  await db.run((tx) => tx.set("clé", Uint8Array.of(1, 2, 3, 4).subarray(1, 3)));
  const snapshot = await db.snapshot();
  assert.deepEqual(await snapshot.get(Buffer.from("clé")), Buffer.of(2, 3));
  assert.equal(typeof snapshot.version, "bigint");
  snapshot.close();
  await assert.rejects(snapshot.get("clé"), tillerkv.ClosedError);
});

test("rejects invalid arguments", async () => {
  const tx = db.begin();
  await assert.rejects(tx.get(1), TypeError);
  await assert.rejects(tx.getMany("key"), TypeError);
  await assert.rejects(tx.read([], [null]), TypeError);
  await assert.rejects(tx.getRange("a", "b", { limit: -1 }), tillerkv.InvalidArgumentError);
  await assert.rejects(db.snapshot({ timeoutMs: NaN }), tillerkv.InvalidArgumentError);
  assert.throws(() => tx.set("key", new Uint16Array(1)), TypeError);
  assert.throws(() => tx.add("key", 2 ** 53), TypeError);
  assert.throws(() => tx.add("key", 2n ** 63n), tillerkv.InvalidArgumentError);
});

test("concurrent runs increment one hot key", async () => {
  const counts = await Promise.all(Array.from({ length: 200 }, () => db.run(incrementCount, { timeoutMs: 120_000 })));
  assert.equal(new Set(counts).size, 200);
});

test("run cancels the watches of a failed function", async () => {
  let watch;
  const failAfterWatch = (tx) => {
    watch = tx.watch("key", { timeoutMs: Infinity });
    throw new RangeError("no gold");
  };
  await assert.rejects(db.run(failAfterWatch), RangeError);
  await assert.rejects(watch.wait(), tillerkv.WatchCancelledError);
});

test("a pending watch keeps a worker thread alive until the change", async () => {
  const worker = startWorker(`
    const watch = (await db.snapshot()).watch("signal");
    parentPort.postMessage("watching");
    await watch.wait();
    await db.run((tx) => tx.set("reply", "seen"));`);
  await once(worker, "message");
  await Promise.all([once(worker, "exit"), db.run((tx) => tx.add("signal", 1))]);
  assert.equal(String(await db.run((tx) => tx.get("reply"))), "seen");
});

test("a worker thread can be terminated with calls in progress", async () => {
  for (let round = 0; round < 10; ++round) {
    const worker = startWorker(`
      (await db.snapshot()).watch("unchanged", { timeoutMs: Infinity });
      const readForever = async () => { for (;;) await db.run((tx) => tx.getRange("a", "z")); };
      for (let index = 0; index < 100; ++index) readForever();
      await db.snapshot();
      parentPort.postMessage("reading");`);
    await once(worker, "message");
    assert.equal(await worker.terminate(), 1);
  }
});
