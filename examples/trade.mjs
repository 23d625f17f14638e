// trade.py for Node.js. Usage: node trade.mjs [ADDRESSES [SECONDS]]
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";

import { connect, getPrefixRange } from "tillerkv";

const [addresses = "127.0.0.1:7100,127.0.0.1:7101,127.0.0.1:7102", seconds = 20] = process.argv.slice(2);
const endTime = performance.now() + 1000 * seconds;
const tradeRange = getPrefixRange("trade/");

function resetGame(tx) {
  tx.clearRange(...tradeRange);
  tx.set("trade/alice/sword", "0"); // The value counts the sword's trades.
}

async function tradeSword(tx) {
  const [{ key, value }] = await tx.getRange(...tradeRange);
  const [seller, buyer] = key.includes("alice") ? ["alice", "bob"] : ["bob", "alice"];
  tx.clear(key);
  tx.set(`trade/${buyer}/sword`, String(Number(value) + 1));
  return { seller, buyer };
}

const db = connect(addresses);
await db.run(resetGame);
let tradeCount = 0;
do {
  const { seller, buyer } = await db.run(tradeSword); // Retries through a failover, and applies the trade exactly once.
  console.log(`trade ${++tradeCount}: ${seller} -> ${buyer}`);
  await setTimeout(200);
} while (performance.now() < endTime);

const swords = await (await db.snapshot()).getRange(...tradeRange);
const storedCounts = swords.map(({ value }) => Number(value));
assert.deepEqual(storedCounts, [tradeCount]);
console.log(`The sword exists exactly once, at ${swords[0].key}, after ${tradeCount} trades.`);
