import { types } from "node:util";

import { checkArgumentCount, checkOptions, checkSignal, copyList, listenForAbort } from "./arguments";
import { CachedCall } from "./cached_call";
import { trackCall } from "./exit_report";
import { type Handle, native } from "./native";
import { RunRecord } from "./run_record";
import { Snapshot, Transaction, type Watch } from "./transaction";
import type { BeginOptions, Bytes, CacheRange, CancellableOptions, ConnectOptions, Integer, Outcome } from "./types";
import type { RunOptions, SessionOptions, SnapshotOptions, Statistics, TimeoutOptions } from "./types";

type TransactionFunction<T> = (tx: Transaction) => T | PromiseLike<T>;

/** Whether `value` is a generator, or an array or plain object with one as an element. Calls no getter of an object. */
function containsGenerator(value: unknown): boolean {
  // `some` alone would visit every absent index of a sparse array.
  if (Array.isArray(value)) return Object.values(value).some(types.isGeneratorObject);
  if (typeof value !== "object" || value === null) return false;
  if (Object.getPrototypeOf(value) !== Object.prototype) return types.isGeneratorObject(value);
  return Object.values(Object.getOwnPropertyDescriptors(value)).some((field) => types.isGeneratorObject(field.value));
}

/** Calls `fn`, and checks that it has left no work for after the commit. */
async function callFunction<T>(fn: TransactionFunction<T>, tx: Transaction): Promise<T> {
  const value = await fn(tx);
  if (containsGenerator(value)) {
    throw new TypeError("fn returned a generator, which would run after the commit: use an async function");
  }
  tx.checkReads();
  // Runs the pending microtasks, in which a function that `fn` did not await may start its first read.
  await new Promise((resolve) => {
    process.nextTick(resolve);
  });
  tx.checkReads();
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
        return result.value;
      }
      attempt = nextAttempt;
    } finally {
      for (const watch of watches) watch.cancel();
    }
  }
}

function parseCacheRange(range: CacheRange): readonly Bytes[] {
  if (Array.isArray(range) && range.length === 2) return range as readonly Bytes[];
  const bounds = range as { begin: Bytes; end: Bytes };
  checkOptions("a range of cacheRanges", bounds, ["begin", "end"]);
  return [bounds.begin, bounds.end];
}

/** The operations that `Database` and `Session` share. */
export abstract class TransactionSource {
  /** @internal */
  constructor(
    /** @internal */
    protected readonly handle: Handle,
    /** @internal */
    private readonly isCached = false,
  ) {}

  /** By default, reads include every commit acknowledged before the first of them. `timeoutMs` bounds each call. */
  begin(options: BeginOptions = {}): Transaction {
    checkArgumentCount("begin", arguments.length, 1);
    checkOptions("begin", options, ["allowStale", "timeoutMs"]);
    return new Transaction(native.begin(this.handle, options.timeoutMs, false, options.allowStale));
  }

  /**
   * Calls `fn`, commits, and repeats both after a decided rejection. The writes of at most one call are applied. If
   * `fn` throws, nothing is written, and the exception propagates once its reads are known to be current.
   * The call fails if `fn` returns with a read in progress.
   * Only the watches of the call whose result is returned stay active.
   *
   * `signal` ends the call as its timeout does: with `UnknownOutcomeError` if its commit is pending, and otherwise with
   * `RunCancelledError`.
   */
  async run<T>(fn: TransactionFunction<T>, options: RunOptions = {}): Promise<T> {
    checkArgumentCount("run", arguments.length, 2);
    checkOptions("run", options, ["timeoutMs", "signal", "record"]);
    checkSignal(options.signal);
    const { record } = options;
    if (record !== undefined && !(record instanceof RunRecord)) throw new TypeError("record must be a RunRecord");
    const attempt = native.begin(this.handle, options.timeoutMs, true);
    if (record) native.attachRecord(attempt, record.handle);
    const stopListening = listenForAbort(options.signal, () => {
      native.abandonRun(attempt);
    });
    try {
      return await trackCall(runAttempts(fn, attempt, this.isCached));
    } finally {
      stopListening?.();
    }
  }
}

/**
 * One generation of a client ID. Its commits fail with `SessionFencedError` once a newer session has been opened.
 *
 * With `cacheRanges`, concurrent calls of `run` execute in call order. Each function starts when the previous one's
 * commit has been submitted, and sees its writes.
 */
export class Session extends TransactionSource {
  readonly clientId: Buffer = native.getClientId(this.handle);
  readonly generation: bigint = native.getGeneration(this.handle);

  /** The highest sequence committed before the session opened, or by this session since; 0 if none. */
  get lastCommittedSequence(): bigint {
    return native.getLastCommittedSequence(this.handle);
  }

  /**
   * Resolves once a newer session has been opened. `RequestTimeoutError` does not prove that there is none. `signal`
   * ends the wait with `WatchCancelledError`, and `close` with `ClosedError`.
   */
  async waitUntilFenced(options: CancellableOptions = {}): Promise<void> {
    checkArgumentCount("waitUntilFenced", arguments.length, 1);
    checkOptions("waitUntilFenced", options, ["timeoutMs", "signal"]);
    checkSignal(options.signal);
    const watch = native.watchFence(this.handle, options.timeoutMs);
    const stopListening = listenForAbort(options.signal, () => {
      native.cancelWatch(watch.handle);
    });
    try {
      await watch.result;
    } finally {
      stopListening?.();
    }
  }

  /** Refuses further calls, waits for the earlier ones, acknowledges the delivered outcomes, and frees the cache. */
  async close(options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("close", arguments.length, 1);
    checkOptions("close", options, ["timeoutMs"]);
    await native.closeSession(this.handle, options.timeoutMs);
  }
}

/** A client with its own thread. It keeps the process alive only while a call or a watch is pending. */
export class Database extends TransactionSource {
  /** By default, includes every commit acknowledged before the call. */
  async snapshot(options: SnapshotOptions = {}): Promise<Snapshot> {
    checkArgumentCount("snapshot", arguments.length, 1);
    checkOptions("snapshot", options, ["version", "allowStale", "timeoutMs"]);
    return new Snapshot(await native.snapshot(this.handle, options.version, options.allowStale, options.timeoutMs));
  }

  /** The outcome is final: an undecided sequence is aborted. */
  async getOutcome(clientId: Bytes, sequence: Integer, options: TimeoutOptions = {}): Promise<Outcome> {
    checkArgumentCount("getOutcome", arguments.length, 3);
    checkOptions("getOutcome", options, ["timeoutMs"]);
    return await native.getOutcome(this.handle, clientId, sequence, options.timeoutMs);
  }

  /**
   * Discards the outcomes through `sequence` that are of its kind: caller-owned, or assigned by sessions. Those
   * sequences can never be committed again. Ignores a sequence above those of the sessions of `clientId`.
   */
  async acknowledgeOutcomes(clientId: Bytes, sequence: Integer, options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("acknowledgeOutcomes", arguments.length, 3);
    checkOptions("acknowledgeOutcomes", options, ["timeoutMs"]);
    await native.acknowledgeOutcomes(this.handle, clientId, sequence, options.timeoutMs);
  }

  /** Fences the older sessions of `clientId`, and loads `cacheRanges` into memory. */
  async openSession(clientId: Bytes, options: SessionOptions = {}): Promise<Session> {
    checkArgumentCount("openSession", arguments.length, 2);
    checkOptions("openSession", options, ["cacheRanges", "pipelineDepth", "timeoutMs"]);
    const ranges = copyList(options.cacheRanges ?? [], "cacheRanges").map(parseCacheRange);
    const session = await native.openSession(this.handle, clientId, options.timeoutMs, ranges, options.pipelineDepth);
    return new Session(session, ranges.length > 0);
  }

  getStatistics(): Statistics {
    checkArgumentCount("getStatistics", arguments.length, 0);
    return native.getStatistics(this.handle);
  }

  /**
   * Refuses further calls of `run` and `commit`, and waits for the earlier ones within their timeouts. After that or
   * `timeoutMs`, if given, which may be 0, it ends all calls with `ClosedError`, or `UnknownOutcomeError` for a
   * commit that may take effect.
   */
  async close(options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("close", arguments.length, 1);
    checkOptions("close", options, ["timeoutMs"]);
    await native.finishCalls(this.handle, options.timeoutMs ?? Infinity);
    native.close(this.handle);
  }
}

/** Starts a client for "host:port,host:port,...", without waiting for a connection. One live node is enough. */
export function connect(addresses: string | readonly string[], options: ConnectOptions = {}): Database {
  checkArgumentCount("connect", arguments.length, 2);
  checkOptions("connect", options, ["clusterId", "tlsDirectory", "cacheMemoryBytes"]);
  const { clusterId = "", tlsDirectory = "" } = options;
  const addressList = typeof addresses === "string" ? addresses : copyList(addresses, "addresses").join(",");
  return new Database(native.connect(addressList, clusterId, tlsDirectory, options.cacheMemoryBytes));
}

/** Returns `begin` and `end` of the keys that start with `prefix`. */
export function getPrefixRange(prefix: Bytes): [begin: Bytes, end: Buffer] {
  checkArgumentCount("getPrefixRange", arguments.length, 1);
  return [prefix, native.getPrefixEnd(prefix)];
}
