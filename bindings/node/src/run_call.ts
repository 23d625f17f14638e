// The attempts of one `run`, for any source.
import { types } from "node:util";

import { checkSignal, listenForAbort } from "./arguments";
import { CachedCall } from "./cached_call";
import { trackCall } from "./exit_report";
import { type Handle, native } from "./native";
import { RunRecord } from "./run_record";
import { Transaction, type Watch } from "./transaction";
import type { RunOptions } from "./types";

export type TransactionFunction<T> = (tx: Transaction) => T | PromiseLike<T>;

// Bounds the search of a result below its own elements.
const MAX_NESTED_VALUE_COUNT = 1000;

/** Includes the results of `Iterator.prototype.map` and its siblings, which call their function only on demand. */
function isGenerator(value: object): boolean {
  if (types.isGeneratorObject(value)) return true;
  const prototype = Object.getPrototypeOf(value) as object | null;
  return Object.getOwnPropertyDescriptor(prototype ?? {}, Symbol.toStringTag)?.value === "Iterator Helper";
}

/** Returns the elements of an array, map, set or plain object. Calls no getter of an object. */
function listElements(value: object): Iterable<unknown> {
  // Iteration would visit every absent index of a sparse array.
  if (Array.isArray(value)) return Object.values(value as unknown[]);
  if (types.isMap(value) || types.isSet(value)) return value.values();
  if (Object.getPrototypeOf(value) !== Object.prototype) return [];
  return Object.values(Object.getOwnPropertyDescriptors(value)).map((field): unknown => field.value);
}

function containsGenerator(result: unknown): boolean {
  if (typeof result !== "object" || result === null) return false;
  const values = new Set([result]);
  let remainingCount = MAX_NESTED_VALUE_COUNT;
  for (const value of values) {
    if (isGenerator(value)) return true;
    if (remainingCount <= 0) continue;
    for (const element of listElements(value)) {
      if (typeof element === "object" && element !== null) values.add(element);
      if (value !== result && --remainingCount <= 0) break;
    }
  }
  return false;
}

/** Calls `fn`, and checks that it has left no work for after the commit. */
async function callFunction<T>(fn: TransactionFunction<T>, tx: Transaction): Promise<T> {
  const value = await fn(tx);
  if (containsGenerator(value)) {
    throw new TypeError("fn returned a generator, which would run after the commit: use an async function");
  }
  await tx.checkLateReads();
  return value;
}

async function runAttempts<T>(fn: TransactionFunction<T>, attempt: Handle, isQueued: boolean): Promise<T> {
  if (isQueued) await native.waitForTurn(attempt);
  const call = new CachedCall(attempt);
  for (;;) {
    const watches: Watch[] = [];
    let result: { value: T } | { error: unknown };
    try {
      const value = callFunction(fn, new Transaction(attempt, (watch) => watches.push(watch)));
      result = { value: await call.raceWithEnd(value) };
    } catch (error) {
      result = { error };
    }
    try {
      const nextAttempt = await native.finishAttempt(attempt, "error" in result);
      if (nextAttempt === undefined) {
        if ("error" in result) throw result.error;
        watches.length = 0;
        native.reportCommit(attempt);
        return result.value;
      }
      attempt = nextAttempt;
    } finally {
      for (const watch of watches) watch.cancel();
    }
  }
}

/** @internal Call it before the first attempt is created. */
export function checkRunOptions({ signal, record }: RunOptions): void {
  checkSignal(signal);
  if (record !== undefined && !(record instanceof RunRecord)) throw new TypeError("record must be a RunRecord");
}

/** @internal `attempt` is the first one. */
export function runCall<T>(
  fn: TransactionFunction<T>,
  attempt: Handle,
  isQueued: boolean,
  { signal, record }: RunOptions,
): Promise<T> {
  if (record) native.attachRecord(attempt, record.handle);
  const stopListening = listenForAbort(signal, () => {
    native.abandonRun(attempt);
  });
  const result = trackCall(runAttempts(fn, attempt, isQueued));
  return stopListening ? result.finally(stopListening) : result;
}
