// The package inside an application and its test suite. test_package.py runs this file against an installed package.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { test } from "node:test";

import { connect, testing, tuple } from "tillerkv";

const db = connect(process.argv[2]);

test("errors and copies of their fields can be serialized as JSON", async () => {
  const tx = db.begin();
  await tx.get("contended");
  await db.run((other) => other.set("contended", ""));
  tx.set("contended", "");
  const error = await tx.commit().catch((reason) => reason);
  const fields = JSON.parse(JSON.stringify({ error })).error;
  assert.deepEqual([fields.name, fields.message, fields.code], ["ConflictError", error.message, "conflict"]);
  assert.deepEqual([BigInt(fields.sequence), Buffer.from(fields.clientId)], [error.sequence, error.clientId]);
  assert.equal(JSON.parse(JSON.stringify({ ...error })).code, "conflict");
});

for (const isCommitted of [true, false]) {
  test(`${isCommitted ? "committed" : "dropped"} transactions do not accumulate native memory`, async () => {
    const entities = Array.from({ length: 500_000 }, (_, id) => ({ id }));
    const value = Buffer.alloc(256 << 10, 1);
    const initialBytes = process.memoryUsage.rss();
    for (let index = 0; index < 1500; ++index) {
      const tx = db.begin();
      tx.set("save", value);
      await (isCommitted ? tx.commit() : tx.get("absent"));
      assert.ok(process.memoryUsage.rss() - initialBytes < 200 << 20, `transaction ${index} of ${entities.length}`);
    }
  });
}

test("tuples map to JavaScript values", () => {
  const uuid = new tuple.Uuid("00112233-4455-6677-8899-aabbccddeeff");
  const elements = ["a", 1, -1.5, 2n ** 53n, new tuple.Double(1), [null, true], Buffer.of(0), uuid];
  assert.deepEqual(tuple.unpack(tuple.pack(elements)), elements);
  assert.deepEqual(tuple.pack([-5551212]), Buffer.of(0x11, 0xab, 0x4b, 0x93));
  assert.deepEqual(tuple.pack([7n, -0]), tuple.pack([7, 0]));
  assert.deepEqual(tuple.getPrefixRange([0]), [Buffer.of(0x14, 0), Buffer.of(0x14, 0xff)]);
  for (const element of [undefined, {}, 2 ** 53]) assert.throws(() => tuple.pack([element]), TypeError);
});

test("a test cluster survives the loss of its leader", async () => {
  const cluster = await testing.startCluster();
  const database = cluster.connect();
  await database.run((tx) => tx.set("key", "value"));
  assert.ok(cluster.addresses.includes(await cluster.killLeader()));
  assert.equal(String(await database.run((tx) => tx.get("key"))), "value");
  await cluster.close();
  assert.equal(existsSync(cluster.dataDirectory), false);
  await assert.rejects(cluster.killLeader(), /exited/);
  await testing.startCluster(); // Never closed: the process must exit anyway.
});
