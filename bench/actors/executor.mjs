// The executor for Node.js; see __main__.py.
import { connect, getPrefixRange } from "../../bindings/node/dist/index.js";

const READ_COUNT = 4;
const WRITE_COUNT = 2;

const database = connect(process.argv[2]);
const [actorCount, rowCount, callCount, , duration] = process.argv.slice(3).map(Number);
const mode = process.argv[6];
const getSeconds = () => performance.now() / 1000;
const repeatCall = (count, call) => Promise.all(Array.from({ length: count }, (_, index) => call(index)));

async function updateState(tx, prefix) {
  const firstRow = Math.floor(Math.random() * rowCount);
  const keys = [];
  for (let offset = 0; offset < READ_COUNT; ++offset) keys.push(`${prefix}${(firstRow + offset) % rowCount}`);
  const values = await tx.getMany(keys);
  for (let index = 0; index < WRITE_COUNT; ++index) {
    values[index].writeBigInt64LE(values[index].readBigInt64LE() + 1n);
    tx.set(keys[index], values[index]);
  }
}

const openTime = getSeconds();
const hostOptions = { cachePrefixes: ["actor/{}/"] };
const host = mode === "hosted" && (await database.openActorHost("actors", "executor", hostOptions));
const runFunctions = await repeatCall(actorCount, async (actor) => {
  if (host) return host.run.bind(host, String(actor));
  const prefix = `actor/${actor}/`;
  const cacheRanges = mode === "cached" ? [getPrefixRange(prefix)] : [];
  const session = await database.openSession(prefix, { cacheRanges });
  return session.run.bind(session);
});
const startTime = getSeconds();
let commitCount = 0;
await repeatCall(actorCount * callCount, async (index) => {
  const run = runFunctions[index % actorCount];
  const prefix = `actor/${index % actorCount}/`;
  for (; getSeconds() < startTime + duration; ++commitCount) await run((tx) => updateState(tx, prefix));
});
console.log(`${commitCount} ${startTime - openTime} ${getSeconds() - startTime}`);
