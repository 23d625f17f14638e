// The driver for the Node.js package. ../remote_client.py describes the protocol.
import { createInterface } from "node:readline";

import * as tillerkv from "../../../bindings/node/dist/index.js";

const HANDLE_CLASSES = [tillerkv.Database, tillerkv.Session, tillerkv.Snapshot, tillerkv.Transaction, tillerkv.Watch];
const FUNCTION_ERROR = new Error("the transaction function failed");
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const objects = [tillerkv];

const convertTimeout = (seconds) => (seconds === undefined ? {} : { timeoutMs: 1000 * seconds });

// For the methods whose arguments differ from Python's.
const ARGUMENT_CONVERTERS = {
  connect: (addresses, clusterId, tlsDirectory) => [addresses, { clusterId, tlsDirectory }],
  begin: (timeout, allowStale) => [{ allowStale, ...convertTimeout(timeout) }],
  run: (timeout) => [callFunction, convertTimeout(timeout)],
  commit: (clientId, sequence, timeout) => [{ clientId, sequence, ...convertTimeout(timeout) }],
  snapshot: (version, allowStale, timeout) => [{ version, allowStale, ...convertTimeout(timeout) }],
  getRange: (begin, end, limit, reverse) => [begin, end, { limit, reverse }],
  read: (keys, ranges) => [keys, ranges.map(([begin, end, limit, reverse]) => ({ begin, end, limit, reverse }))],
  watch: (key, timeout) => [key, convertTimeout(timeout)],
  watchRange: (begin, end, timeout) => [begin, end, convertTimeout(timeout)],
  getOutcome: (clientId, sequence, timeout) => [clientId, sequence, convertTimeout(timeout)],
  acknowledgeOutcomes: (clientId, sequence, timeout) => [clientId, sequence, convertTimeout(timeout)],
  openSession: (clientId, timeout) => [clientId, convertTimeout(timeout)],
  close: (timeout) => (timeout === undefined ? [] : [convertTimeout(timeout)]),
};

function decodeValue(_name, value) {
  if (value?.bytes !== undefined) return Buffer.from(value.bytes, "hex");
  return value?.int === undefined ? (value ?? undefined) : BigInt(value.int);
}

function encodeValue(value) {
  if (Buffer.isBuffer(value)) return { bytes: value.toString("hex") };
  if (typeof value === "bigint") return { int: String(value) };
  if (HANDLE_CLASSES.includes(value?.constructor)) {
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
    conflict_range: encodeValue(error.conflictRange),
  };
}

function sendReply(reply) {
  process.stdout.write(`${JSON.stringify(reply)}\n`);
}

async function callFunction(tx) {
  sendReply({ call: encodeValue(tx) });
  if (await serveRequests()) throw FUNCTION_ERROR;
}

function callMethod(request) {
  const target = objects[request.target];
  const method = request.method.replace(/_(.)/g, (_match, letter) => letter.toUpperCase());
  if (typeof target[method] !== "function") return target[method];
  return target[method](...(ARGUMENT_CONVERTERS[method]?.(...request.arguments) ?? request.arguments));
}

// Yields whether the transaction function has failed.
async function serveRequests() {
  for (let line = await lines.next(); !line.done; line = await lines.next()) {
    const request = JSON.parse(line.value, decodeValue);
    if ("has_failed" in request) return request.has_failed;
    try {
      sendReply({ result: encodeValue(await callMethod(request)) });
    } catch (error) {
      sendReply(error === FUNCTION_ERROR ? { has_failed: true } : { error: encodeError(error) });
    }
  }
  return false;
}

await serveRequests();
