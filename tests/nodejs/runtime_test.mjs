// What only the Node.js package has. test_package.py runs this file against an installed package.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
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

async function addItem(tx, key) {
  tx.set(key, `${(await tx.get(key)) ?? ""}sword`);
}

function blockThread(milliseconds) {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, milliseconds);
}

// Requires that `makeMistake` fails `run`, and that the write before it is not applied.
async function assertTransactionFails(makeMistake) {
  const writeWithMistake = async (tx) => {
    tx.set("mistake/debit", "1");
    await makeMistake(tx);
  };
  await assert.rejects(db.run(writeWithMistake), tillerkv.InvalidArgumentError, String(makeMistake));
  assert.deepEqual(await db.run((tx) => tx.getRange("mistake/", "mistake0")), []);
}

test("a read that is not awaited fails the transaction", async () => {
  const ignoreResult = (promise) => void promise.catch(() => undefined);
  await assertTransactionFails((tx) => ignoreResult(addItem(tx, "mistake/credit")));
  await assertTransactionFails((tx) => {
    ignoreResult(addItem(tx, "mistake/credit"));
    blockThread(100); // The C++ client finishes the read meanwhile.
  });
  await assertTransactionFails((tx) => {
    const addItemLater = async () => {
      for (let index = 0; index < 20; ++index) await undefined;
      await addItem(tx, "mistake/credit");
    };
    ignoreResult(addItemLater());
  });
  const tx = db.begin();
  tx.set("mistake/debit", "1");
  ignoreResult(addItem(tx, "mistake/credit"));
  await assert.rejects(tx.commit(), /await every read/);
});

test("run passes on the error of a function that leaves a read in progress", async () => {
  await assert.rejects(db.run((tx) => Promise.all([tx.get("key"), Promise.reject(new RangeError())])), RangeError);
});

test("an unpaired surrogate fails the call and the transaction", async () => {
  const texts = ["\ud83d", "\ude00", "\ude00\ud83d", "\ud83dx", "\ud83d\ud83d\ude00", "\ufffd\ud83d\ude00\ude00"];
  for (const text of texts) {
    const calls = [
      (tx) => tx.set(text, "value"),
      (tx) => tx.set("key", text),
      (tx) => tx.clearRange("", text),
      (tx) => tx.appendRow(text, "value"),
      (tx) => tx.get(text),
      (tx) => tx.getMany([text]),
      (tx) => tx.getRange(text, "\uffff"),
    ];
    for (const call of calls) {
      await assertTransactionFails((tx) => assert.rejects(async () => call(tx), /unpaired surrogate/));
    }
    await assert.rejects(db.openSession(text), tillerkv.InvalidArgumentError);
    assert.throws(() => tillerkv.getPrefixRange(text), tillerkv.InvalidArgumentError);
  }
  const validText = "\ufffd\ud83d\ude00";
  await db.run((tx) => tx.set(validText, validText));
  assert.deepEqual(await db.run((tx) => tx.get(Buffer.from(validText))), Buffer.from(validText));
});

test("every call on a transaction fails after its run has ended", async () => {
  for (const startTransaction of [() => undefined, (tx) => tx.get("late"), (tx) => tx.set("early", "")]) {
    const tx = await db.run(async (attempt) => {
      await startTransaction(attempt);
      return attempt;
    });
    assert.throws(() => tx.set("late", ""), tillerkv.InvalidArgumentError);
    assert.throws(() => tx.add("late", 1), tillerkv.InvalidArgumentError);
    await assert.rejects(tx.get("late"), tillerkv.InvalidArgumentError);
  }
});

test("a refused call fails the transaction although it is caught", async () => {
  const calls = [
    (tx) => tx.add("key", 9.5),
    (tx) => tx.add("key", 2n ** 63n),
    (tx) => tx.set("key", undefined),
    (tx) => tx.set("key", "value", { ttl: 1 }),
    (tx) => tx.clear("begin", "end"),
    (tx) => tx.clearRange("begin"),
    (tx) => tx.appendRow(1, "value"),
    (tx) => tx.setVersionstampedKey("12345678", -1, "value"),
    (tx) => tx.get("first", "second"),
    (tx) => tx.getRange("a", "b", 10),
    (tx) => tx.getRange("a", "b", { limt: 10 }),
    (tx) => tx.getRange("a", "b", { reverse: "false" }),
    (tx) => tx.read([], [{ begin: "a", end: "b", limt: 10 }]),
    (tx) => tx.watch("key", 5000),
    (tx) => tx.watchRange("a", "b", { timeout: 5 }),
    (tx) => tx.commit("billing", 9),
  ];
  for (const call of calls) await assertTransactionFails((tx) => assert.rejects(async () => call(tx)));
});

test("run rejects a generator function", async () => {
  await assert.rejects(db.run(function* (tx) { yield tx.set("key", "value"); }), /generator/);
  await assert.rejects(db.run(async function* (tx) { yield tx.set("key", "value"); }), /generator/);
  const generateWrites = function* (tx) { yield tx.set("key", "value"); };
  await assert.rejects(db.run((tx) => [generateWrites(tx)]), /generator/);
  await assert.rejects(db.run((tx) => ({ writes: generateWrites(tx) })), /generator/);
  await assert.rejects(db.run((tx) => ({ trades: [{ writes: generateWrites(tx) }] })), /generator/);
  await assert.rejects(db.run((tx) => new Map([["alice", new Set([generateWrites(tx)])]])), /generator/);
  const clearLazily = (tx) => ["key"].values().map((key) => tx.clear(key));
  if (globalThis.Iterator) await assert.rejects(db.run(clearLazily), /generator/); // Node.js 22 or later.
  const cycle = [];
  cycle.push({ cycle });
  assert.equal(await db.run(() => cycle), cycle);
});

test("iterateRange repeats its error instead of ending", async () => {
  const snapshot = await db.snapshot();
  const rows = snapshot.iterateRange(Buffer.of(0xff), Buffer.of(0xff, 0xff));
  for (let count = 0; count < 3; ++count) await assert.rejects(rows.next(), tillerkv.InvalidArgumentError);
  snapshot.close();
});

test("rejects extra arguments and unknown options", async () => {
  const calls = [
    () => tillerkv.connect(addresses, "tls"),
    () => tillerkv.connect(addresses, { tls_directory: "tls" }),
    () => tillerkv.connect(addresses, { tlsDirectory: null }),
    () => tillerkv.connect(addresses, {}, { tlsDirectory: "tls" }),
    () => db.begin(5000),
    () => db.begin({ allowStale: "false" }),
    () => db.begin().commit("billing", 9),
    () => db.begin().commit({ client_id: "billing", seq: 9 }),
    () => db.run(incrementCount, { clientId: "billing", sequence: 9 }),
    () => db.snapshot(1n),
    () => db.snapshot({ verison: 1n }),
    () => db.getOutcome("billing", 9, 5000),
    () => db.acknowledgeOutcomes("billing", 1, 9),
    () => db.openSession("actor", { timeout: 5 }),
    async () => (await db.snapshot()).get("first", "second"),
  ];
  for (const call of calls) await assert.rejects(async () => call(), TypeError, String(call));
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

test("process.exit reports the unfinished calls of a worker thread", () => {
  const workerSource = `const { parentPort, workerData } = require("node:worker_threads");
    require("tillerkv").connect(workerData).run(() => new Promise(() => {}));
    parentPort.postMessage("running");
    setInterval(() => {}, 1000);`;
  for (const [prelude, expectedStatus] of [
    ['require("tillerkv");', 1],
    ["", 0],
  ]) {
    const source = `${prelude} const { Worker } = require("node:worker_threads");
      new Worker(process.argv[1], { eval: true, workerData: process.argv[2] }).on("message", () => process.exit());`;
    const { status, stderr } = spawnSync(process.execPath, ["-e", source, workerSource, addresses]);
    assert.match(String(stderr), /left 1 calls unfinished/);
    assert.equal(status, expectedStatus);
  }
});

test("run does not visit the absent indexes of a sparse result", async () => {
  let lookupCount = 0;
  const sparse = new Proxy(Object.assign([], { 100000: "gold" }), {
    has: (target, key) => ++lookupCount > 0 && key in target,
  });
  assert.equal(await db.run(() => sparse), sparse);
  assert.ok(lookupCount <= 1, `${lookupCount} lookups`);
});

test("an uncached run ends at its timeout while its function waits", async () => {
  const session = await db.openSession("uncached_timeout");
  for (const source of [db, session]) {
    let resumeFunction;
    const writeAndWait = async (tx) => {
      tx.set("expired", "");
      await new Promise((resolve) => (resumeFunction = resolve));
      await tx.get("expired");
    };
    await assert.rejects(source.run(writeAndWait, { timeoutMs: 10 }), tillerkv.RequestTimeoutError);
    resumeFunction();
    assert.equal(await db.run((tx) => tx.get("expired")), undefined);
  }
  await session.close();
});
