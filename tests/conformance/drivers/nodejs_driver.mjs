// The driver for the Node.js package. ../remote_client.py describes the protocol.
import { createInterface } from "node:readline";
import { types } from "node:util";

import * as tillerkv from "../../../bindings/node/dist/index.js";

const HANDLE_CLASSES = [
  "ActorHost",
  "CachedSnapshot",
  "ChangeFeed",
  "Database",
  "OwnerLease",
  "RunRecord",
  "Session",
  "Snapshot",
  "Stream",
  "Transaction",
  "Watch",
];
const FUNCTION_ERROR = new Error("the transaction function failed");
// By request ID: takes the message that ends the running transaction function.
const functionResolvers = new Map();
const objects = [tillerkv];

const convertTimeout = (seconds) => (seconds === undefined ? {} : { timeoutMs: 1000 * seconds });

// For the methods whose arguments differ from Python's.
const ARGUMENT_CONVERTERS = {
  connect: (addresses, clusterId, tlsDirectory, cacheMemoryBytes) => [
    addresses,
    { clusterId, tlsDirectory, cacheMemoryBytes },
  ],
  begin: (timeout, allowStale) => [{ allowStale, ...convertTimeout(timeout) }],
  commit: (clientId, sequence, timeout) => [{ clientId, sequence, ...convertTimeout(timeout) }],
  snapshot: (version, allowStale, timeout) => [{ version, allowStale, ...convertTimeout(timeout) }],
  enqueue: (queue, value, time, messageId) => [queue, value, { deliverAt: time && 1000 * time, messageId }],
  get: (key, snapshot) => [key, { snapshot }],
  getMany: (keys, snapshot) => [keys, { snapshot }],
  getRange: (begin, end, limit, reverse, snapshot) => [begin, end, { limit, reverse, snapshot }],
  iterateRange: (begin, end, reverse, snapshot) => [begin, end, { reverse, snapshot }],
  read: (keys, ranges, snapshot) => [
    keys,
    ranges.map(([begin, end, limit, reverse]) => ({ begin, end, limit, reverse })),
    { snapshot },
  ],
  watch: (key, timeout) => [key, convertTimeout(timeout)],
  watchRange: (begin, end, timeout) => [begin, end, convertTimeout(timeout)],
  readChanges: (begin, end, afterVersion, untilVersion, timeout) => [
    begin,
    end,
    { afterVersion, untilVersion, ...convertTimeout(timeout) },
  ],
  getOutcome: (clientId, sequence, timeout) => [clientId, sequence, convertTimeout(timeout)],
  acknowledgeOutcomes: (clientId, sequence, timeout) => [clientId, sequence, convertTimeout(timeout)],
  openSession: (clientId, timeout, cacheRanges, pipelineDepth, lease, expectedOwner) => [
    clientId,
    { cacheRanges, pipelineDepth, lease, expectedOwner, ...convertTimeout(timeout) },
  ],
  openSessions: (sessions, timeout, pipelineDepth, lease, expectedOwner) => [
    sessions,
    { pipelineDepth, lease, expectedOwner, ...convertTimeout(timeout) },
  ],
  openLease: (name, ttl, value, renew, timeout) => [
    name,
    { ttlMs: 1000 * ttl, value, renew, ...convertTimeout(timeout) },
  ],
  listSessions: (id, timeout, partIndex, partCount) => [id, { partIndex, partCount, ...convertTimeout(timeout) }],
  revokeLease: (id, timeout) => [id, convertTimeout(timeout)],
  deleteClient: (clientId, timeout) => [clientId, convertTimeout(timeout)],
  getOwner: (clientId, timeout) => [clientId, convertTimeout(timeout)],
  listLeases: (timeout) => [convertTimeout(timeout)],
  watchLeases: (timeout) => [convertTimeout(timeout)],
  readSessionEvents: (timeout) => [convertTimeout(timeout)],
  waitUntilEnded: (timeout) => [convertTimeout(timeout)],
  waitUntilUnconfirmed: (timeout) => [convertTimeout(timeout)],
  openActorHost: (actorSet, name, value, ttl, idleTimeout, cachePrefixes, requestPrefix, ...rest) => {
    const [requestHistory, maxPoolSize, pipelineDepth, timeout] = rest;
    const times = { ttlMs: 1000 * ttl, idleTimeoutMs: 1000 * idleTimeout, ...convertTimeout(timeout) };
    const limits = { requestHistory, maxPoolSize, pipelineDepth };
    return [actorSet, name, { value, cachePrefixes, requestPrefix, ...times, ...limits }];
  },
  locateActor: (actorSet, actorId, timeout) => [actorSet, actorId, convertTimeout(timeout)],
  listActorHosts: (actorSet, timeout) => [actorSet, convertTimeout(timeout)],
  readEvents: (timeout) => [convertTimeout(timeout)],
  drain: (timeout) => [convertTimeout(timeout)],
  getCachedSnapshot: (...values) => [...values.slice(0, -1), convertTimeout(values.at(-1))],
  waitUntilFenced: (timeout) => [convertTimeout(timeout)],
  close: (timeout) => (timeout === undefined ? [] : [convertTimeout(timeout)]),
};

function decodeValue(_name, value) {
  if (value?.object !== undefined) return objects[value.object];
  if (value?.bytes !== undefined) return Buffer.from(value.bytes, "hex");
  return value?.int === undefined ? (value ?? undefined) : BigInt(value.int);
}

function encodeValue(value) {
  if (Buffer.isBuffer(value)) return { bytes: value.toString("hex") };
  if (typeof value === "bigint") return { int: String(value) };
  if (value instanceof tillerkv.TillerKvError) return { error_value: encodeError(value) };
  if (value?.isLive !== undefined) return { lease_record: Object.values(value).map(encodeValue) };
  if (value?.mutations !== undefined) {
    const mutations = value.mutations.map(({ type, key, value, end, delta }) => [type, key, value, end, delta]);
    return { change: encodeValue(Object.values({ ...value, mutations })) };
  }
  if (types.isGeneratorObject(value)) return { object: objects.push(value) - 1, class: "RangeIterator" };
  if (HANDLE_CLASSES.includes(value?.constructor.name)) {
    return { object: objects.push(value) - 1, class: value.constructor.name };
  }
  return typeof value === "object" ? Object.values(value).map(encodeValue) : (value ?? null);
}

function encodeError(error) {
  if (!(error instanceof tillerkv.TillerKvError)) throw error;
  return {
    class: error.name,
    message: error.message,
    code: error.code,
    is_retryable: error.isRetryable,
    client_id: encodeValue(error.clientId),
    sequence: encodeValue(error.sequence),
    version: encodeValue(error.version),
    owner: encodeValue(error.owner),
    conflict_range: encodeValue(error.conflictRange),
  };
}

function sendReply(reply) {
  process.stdout.write(`${JSON.stringify(reply)}\n`);
}

async function callFunction(id, tx, message) {
  sendReply({ id, call: encodeValue(tx), message: encodeValue(message) });
  const ending = await new Promise((resolve) => functionResolvers.set(id, resolve));
  if (ending.has_failed) throw FUNCTION_ERROR;
  return ending.result;
}

async function readPage(iterator) {
  const rows = [];
  for (let row; rows.length < 100 && (row = (await iterator.next()).value); ) rows.push(row);
  return rows;
}

function callMethod(request) {
  const target = objects[request.target];
  const method = request.method.replace(/_(.)/g, (_match, letter) => letter.toUpperCase());
  if (target instanceof tillerkv.ActorHost && (method === "run" || method === "submit")) {
    const [actorId, timeout, requestId, prefetch, record] = request.arguments;
    const options = { requestId, prefetch, record, ...convertTimeout(timeout) };
    return target.run(actorId, (tx) => callFunction(request.id, tx), options);
  }
  if (method === "run" || method === "submit") {
    const [timeout, record] = request.arguments;
    return target.run((tx) => callFunction(request.id, tx), { record, ...convertTimeout(timeout) });
  }
  if (method === "next") return target.next().then(({ value }) => value);
  if (method === "consume") {
    const [queue, timeout, maxAttempts] = request.arguments;
    return target.consume(queue, callFunction.bind(undefined, request.id), { maxAttempts, ...convertTimeout(timeout) });
  }
  if (method === "readPage") return readPage(target);
  if (method === "repack") return tillerkv.tuple.pack(tillerkv.tuple.unpack(...request.arguments));
  if (method === "RunRecord") return new tillerkv.RunRecord();
  if (typeof target[method] !== "function") return target[method];
  if (target instanceof tillerkv.CachedSnapshot) {
    const [begin, end, limit, reverse] = request.arguments;
    if (method === "getRange") return target.getRange(begin, end, { limit, reverse });
    return target[method](...request.arguments);
  }
  return target[method](...(ARGUMENT_CONVERTERS[method]?.(...request.arguments) ?? request.arguments));
}

async function serveRequest(request) {
  const { id } = request;
  try {
    sendReply({ id, result: encodeValue(await callMethod(request)) });
  } catch (error) {
    sendReply(error === FUNCTION_ERROR ? { id, has_failed: true } : { id, error: encodeError(error) });
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line, decodeValue);
  if ("has_failed" in request) functionResolvers.get(request.id)(request);
  else void serveRequest(request);
}
