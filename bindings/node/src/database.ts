import { types } from "node:util";

import { checkArgumentCount, checkOptions, copyList } from "./arguments";
import { type Handle, native } from "./native";
import { Snapshot, Transaction, type Watch } from "./transaction";
import type { BeginOptions, Bytes, ConnectOptions, Integer, Outcome } from "./types";
import type { SnapshotOptions, Statistics, TimeoutOptions } from "./types";

/** Calls `fn`, and checks that it has left no work for after the commit. */
async function callFunction<T>(fn: (tx: Transaction) => T | PromiseLike<T>, tx: Transaction): Promise<T> {
  const value = await fn(tx);
  if (types.isGeneratorObject(value)) {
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

/** The operations that `Database` and `Session` share. */
export abstract class TransactionSource {
  /** @internal */
  constructor(
    /** @internal */
    protected readonly handle: Handle,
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
   */
  async run<T>(fn: (tx: Transaction) => T | PromiseLike<T>, options: TimeoutOptions = {}): Promise<T> {
    checkArgumentCount("run", arguments.length, 2);
    checkOptions("run", options, ["timeoutMs"]);
    for (let attempt = native.begin(this.handle, options.timeoutMs, true); ; ) {
      let discardedWatches: Watch[] = [];
      let result: { value: T } | { error: unknown };
      try {
        result = { value: await callFunction(fn, new Transaction(attempt, (watch) => discardedWatches.push(watch))) };
      } catch (error) {
        result = { error };
      }
      try {
        const nextAttempt = await native.finishAttempt(attempt, "error" in result);
        if (nextAttempt === undefined) {
          if ("error" in result) throw result.error;
          discardedWatches = [];
          return result.value;
        }
        attempt = nextAttempt;
      } finally {
        for (const watch of discardedWatches) watch.cancel();
      }
    }
  }
}

/** One generation of a client ID. Its commits fail with `SessionFencedError` once a newer session has been opened. */
export class Session extends TransactionSource {
  readonly clientId: Buffer = native.getClientId(this.handle);
  readonly generation: bigint = native.getGeneration(this.handle);

  /** The highest sequence committed before the session opened, or by this session since; 0 if none. */
  get lastCommittedSequence(): bigint {
    return native.getLastCommittedSequence(this.handle);
  }

  /** Refuses further commits, waits for the pending ones, and acknowledges the delivered outcomes. */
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

  /** Discards the outcomes through `sequence`. Those sequences can never be committed again. */
  async acknowledgeOutcomes(clientId: Bytes, sequence: Integer, options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("acknowledgeOutcomes", arguments.length, 3);
    checkOptions("acknowledgeOutcomes", options, ["timeoutMs"]);
    await native.acknowledgeOutcomes(this.handle, clientId, sequence, options.timeoutMs);
  }

  /** Fences the older sessions of `clientId`. */
  async openSession(clientId: Bytes, options: TimeoutOptions = {}): Promise<Session> {
    checkArgumentCount("openSession", arguments.length, 2);
    checkOptions("openSession", options, ["timeoutMs"]);
    return new Session(await native.openSession(this.handle, clientId, options.timeoutMs));
  }

  getStatistics(): Statistics {
    checkArgumentCount("getStatistics", arguments.length, 0);
    return native.getStatistics(this.handle);
  }

  /** Ends calls in progress with `ClosedError`, or `UnknownOutcomeError` for a commit that may take effect. */
  close(): void {
    checkArgumentCount("close", arguments.length, 0);
    native.close(this.handle);
  }
}

/** Starts a client for "host:port,host:port,...", without waiting for a connection. One live node is enough. */
export function connect(addresses: string | readonly string[], options: ConnectOptions = {}): Database {
  checkArgumentCount("connect", arguments.length, 2);
  checkOptions("connect", options, ["clusterId", "tlsDirectory"]);
  const { clusterId = "", tlsDirectory = "" } = options;
  const addressList = typeof addresses === "string" ? addresses : copyList(addresses, "addresses").join(",");
  return new Database(native.connect(addressList, clusterId, tlsDirectory));
}

/** Returns `begin` and `end` of the keys that start with `prefix`. */
export function getPrefixRange(prefix: Bytes): [begin: Bytes, end: Buffer] {
  checkArgumentCount("getPrefixRange", arguments.length, 1);
  return [prefix, native.getPrefixEnd(prefix)];
}
