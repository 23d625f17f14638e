import { types } from "node:util";

import { checkArgumentCount, checkOptions, copyList } from "./arguments";
import { trackCall } from "./exit_report";
import { type Handle, native, type NativeWatch } from "./native";
import { unpackRows, unpackValues } from "./packed_buffers";
import type { Bytes, CommitId, CommitOptions, Integer, Range, RangeOptions } from "./types";
import type { EnqueueOptions, IterateOptions, ReadOptions, ReadResult, Row, TimeoutOptions } from "./types";

/** Runs from its creation, outlives its transaction or snapshot, and keeps the process alive until it ends. */
export class Watch {
  /** @internal */
  constructor(private readonly watch: NativeWatch) {
    // A watch that is never awaited must not cause an unhandled rejection.
    watch.result.catch(() => undefined);
  }

  /** Yields a version at which the watched rows differ. Rejects with `RequestTimeoutError` or `WatchCancelledError`. */
  wait(): Promise<bigint> {
    checkArgumentCount("wait", arguments.length, 0);
    return this.watch.result;
  }

  cancel(): void {
    checkArgumentCount("cancel", arguments.length, 0);
    native.cancelWatch(this.watch.handle);
  }
}

function isSnapshot(method: string, options: ReadOptions | undefined): boolean | undefined {
  if (options !== undefined) checkOptions(method, options, ["snapshot"]);
  return options?.snapshot;
}

/** Reads may be concurrent, and all use one snapshot. */
export abstract class Reader {
  /** @internal Unlike the C++ client's count, this includes the reads whose results are on the way to this thread. */
  protected pendingReadCount = 0;
  /** @internal */
  protected startedReadCount = 0;

  /** @internal */
  constructor(
    /** @internal */
    readonly handle: Handle,
    /** @internal Set only for an attempt of `run`. */
    private readonly handleNewWatch?: (watch: Watch) => void,
  ) {}

  /** Yields `undefined` for an absent key. */
  get(key: Bytes, options?: ReadOptions): Promise<Buffer | undefined> {
    return this.startRead("get", arguments.length, 2, () => native.get(this.handle, key, isSnapshot("get", options)));
  }

  getMany(keys: readonly Bytes[], options?: ReadOptions): Promise<(Buffer | undefined)[]> {
    return this.startRead("getMany", arguments.length, 2, () => {
      const result = native.read(this.handle, copyList(keys, "keys"), [], isSnapshot("getMany", options));
      return result.then(({ values }) => unpackValues(values));
    });
  }

  /** Yields the first `limit` rows of [begin, end), in descending order if `reverse`. */
  getRange(begin: Bytes, end: Bytes, options: RangeOptions & ReadOptions = {}): Promise<Row[]> {
    return this.startRead("getRange", arguments.length, 3, () => {
      checkOptions("getRange", options, ["limit", "reverse", "snapshot"]);
      const range = { begin, end, limit: options.limit, reverse: options.reverse };
      return native.read(this.handle, [], [range], options.snapshot).then(({ ranges }) => unpackRows(ranges.flat()));
    });
  }

  /** Reads several keys and ranges in one round trip. */
  read(keys: readonly Bytes[], ranges: readonly Range[] = [], options?: ReadOptions): Promise<ReadResult> {
    return this.startRead("read", arguments.length, 3, () => {
      const rangeList = copyList(ranges, "ranges");
      for (const range of rangeList) checkOptions("a range of read", range, ["begin", "end", "limit", "reverse"]);
      const result = native.read(this.handle, copyList(keys, "keys"), rangeList, isSnapshot("read", options));
      return result.then((packed) => ({ values: unpackValues(packed.values), ranges: packed.ranges.map(unpackRows) }));
    });
  }

  /** Yields the rows of [begin, end) in bounded memory. They may lack the writes that follow this call. */
  iterateRange(begin: Bytes, end: Bytes, options: IterateOptions = {}): AsyncGenerator<Row, void> {
    return this.startCall("iterateRange", arguments.length, 3, () => {
      checkOptions("iterateRange", options, ["reverse", "snapshot"]);
      const iterator = native.iterateRange(this.handle, begin, end, options.reverse, options.snapshot);
      // A generator that has thrown would report a normal end to the next call.
      const rows = this.iterateRows(iterator, (error) => (rows.next = () => Promise.reject(error)));
      return rows;
    });
  }

  /** @internal */
  private async *iterateRows(iterator: Handle, handleError: (error: Error) => void): AsyncGenerator<Row, void> {
    let pageBytes = 0;
    const readPage = async () => await native.readPage(iterator, pageBytes);
    try {
      for (let page; (page = await this.startRead("iterateRange", 0, 0, readPage)); ) {
        pageBytes = page.reduce((sum, pool) => sum + pool.length, 0);
        for (const row of unpackRows(page)) yield row;
      }
    } catch (error) {
      handleError(error as Error);
      throw error;
    } finally {
      native.closeHandle(iterator);
    }
  }

  /**
   * Reads `key`, and watches for a value that differs from the one that this reader sees. If a transaction has written
   * before this call, the watch starts after its commit.
   */
  watch(key: Bytes, options: TimeoutOptions = {}): Watch {
    return this.startCall("watch", arguments.length, 2, () => {
      checkOptions("watch", options, ["timeoutMs"]);
      return this.createWatch(native.watch(this.handle, options.timeoutMs, key));
    });
  }

  /** Like `watch`, for the rows of [begin, end). */
  watchRange(begin: Bytes, end: Bytes, options: TimeoutOptions = {}): Watch {
    return this.startCall("watchRange", arguments.length, 3, () => {
      checkOptions("watchRange", options, ["timeoutMs"]);
      return this.createWatch(native.watchRange(this.handle, options.timeoutMs, begin, end));
    });
  }

  /** @internal Checks the number of arguments, and calls `start`, which throws if it refuses one of them. */
  protected startCall<T>(method: string, argumentCount: number, maxArgumentCount: number, start: () => T): T {
    checkArgumentCount(method, argumentCount, maxArgumentCount);
    return start();
  }

  /** @internal */
  private startRead<T>(method: string, count: number, maxCount: number, start: () => Promise<T>): Promise<T> {
    const result = this.awaitRead(method, count, maxCount, start);
    // `run` handles a failed read. Its function may have exited at an earlier one, before it could await `result`.
    if (this.handleNewWatch) result.catch(() => undefined);
    return result;
  }

  /** @internal */
  private async awaitRead<T>(method: string, count: number, maxCount: number, start: () => Promise<T>): Promise<T> {
    ++this.pendingReadCount;
    ++this.startedReadCount;
    try {
      return await this.startCall(method, count, maxCount, start);
    } finally {
      --this.pendingReadCount;
    }
  }

  /** @internal */
  private createWatch(nativeWatch: NativeWatch): Watch {
    const watch = new Watch(nativeWatch);
    this.handleNewWatch?.(watch);
    return watch;
  }
}

/** The state at one version, which stays readable until the snapshot is closed or garbage-collected. */
export class Snapshot extends Reader {
  readonly version: bigint = native.getVersion(this.handle);

  close(): void {
    checkArgumentCount("close", arguments.length, 0);
    native.closeHandle(this.handle);
  }
}

/** Reads see the transaction's earlier writes. After a call with an invalid argument, the commit fails. */
export class Transaction extends Reader {
  /** `undefined` until a read has chosen the snapshot. */
  get snapshotVersion(): bigint | undefined {
    return native.getSnapshotVersion(this.handle) || undefined;
  }

  /** The identity of the commit; `undefined` before it, and for a read-only transaction. */
  get commitId(): CommitId | undefined {
    return native.getCommitId(this.handle);
  }

  set(key: Bytes, value: Bytes): void {
    this.startCall("set", arguments.length, 2, () => {
      native.set(this.handle, key, value);
    });
  }

  clear(key: Bytes): void {
    this.startCall("clear", arguments.length, 1, () => {
      native.clear(this.handle, key);
    });
  }

  clearRange(begin: Bytes, end: Bytes): void {
    this.startCall("clearRange", arguments.length, 2, () => {
      native.clearRange(this.handle, begin, end);
    });
  }

  /** Adds to a little-endian int64 without reading it. An absent key is 0, and overflow wraps. */
  add(key: Bytes, delta: Integer): void {
    this.startCall("add", arguments.length, 2, () => {
      native.add(this.handle, key, delta);
    });
  }

  /** Raises the integer of `add` to `value` without reading it. An absent key takes `value`. */
  setMax(key: Bytes, value: Integer): void {
    this.startCall("setMax", arguments.length, 2, () => {
      native.setMax(this.handle, key, value);
    });
  }

  /** Lowers the integer of `add` to `value` without reading it. An absent key takes `value`. */
  setMin(key: Bytes, value: Integer): void {
    this.startCall("setMin", arguments.length, 2, () => {
      native.setMin(this.handle, key, value);
    });
  }

  /** Logs up to 256 bytes with the commit's writes. The last call counts. */
  setAnnotation(annotation: Bytes): void {
    this.startCall("setAnnotation", arguments.length, 1, () => {
      native.setAnnotation(this.handle, annotation);
    });
  }

  /** Makes the transaction conflict as if it had read [begin, end) at its snapshot, which only a read chooses. */
  addReadConflictRange(begin: Bytes, end: Bytes): void {
    this.startCall("addReadConflictRange", arguments.length, 2, () => {
      native.addReadConflictRange(this.handle, begin, end);
    });
  }

  /** Sets `key` with its 8 bytes at `offset` replaced by the big-endian commit version. Own reads miss the row. */
  setVersionstampedKey(key: Bytes, offset: number, value: Bytes): void {
    this.startCall("setVersionstampedKey", arguments.length, 3, () => {
      native.setVersionstampedKey(this.handle, key, offset, value);
    });
  }

  /**
   * Sets the key `prefix` + commit version (8 bytes) + index of this call in the transaction (4 bytes). The keys under
   * `prefix` then sort in commit order, and concurrent appends never conflict.
   */
  appendRow(prefix: Bytes, value: Bytes): void {
    this.startCall("appendRow", arguments.length, 2, () => {
      native.appendRow(this.handle, prefix, value);
    });
  }

  /** Adds a message for `consume`. */
  enqueue(queue: Bytes, value: Bytes, options: EnqueueOptions = {}): void {
    this.startCall("enqueue", arguments.length, 3, () => {
      checkOptions("enqueue", options, ["deliverAt", "messageId"]);
      const time = types.isDate(options.deliverAt) ? options.deliverAt.getTime() : (options.deliverAt ?? 0);
      if (typeof time !== "number") throw new TypeError("deliverAt must be a Date or a number");
      native.enqueue(this.handle, queue, value, time, options.messageId);
    });
  }

  /** Removes the pending message with `messageId`, if there is one. */
  cancelMessage(queue: Bytes, messageId: Bytes): void {
    this.startCall("cancelMessage", arguments.length, 2, () => {
      native.cancelMessage(this.handle, queue, messageId);
    });
  }

  /** Yields the commit version. After `UnknownOutcomeError`, another call resends the same commit. */
  async commit(options: CommitOptions = {}): Promise<bigint> {
    const version = await this.startCall("commit", arguments.length, 1, () => {
      checkOptions("commit", options, ["clientId", "sequence", "timeoutMs"]);
      this.checkReads();
      return trackCall(native.commit(this.handle, options.clientId, options.sequence, options.timeoutMs));
    });
    native.reportCommit(this.handle);
    return version;
  }

  /** @internal Also runs the pending microtasks, in which a function that was not awaited may start its first read. */
  async checkLateReads(): Promise<void> {
    const readCount = this.startedReadCount;
    this.checkReads();
    await native.drainMicrotasks(this.handle);
    this.checkReads(readCount);
  }

  /** @internal Makes the commit fail if the caller has not received the result of every read. */
  private checkReads(expectedReadCount = this.startedReadCount): void {
    if (this.pendingReadCount === 0 && this.startedReadCount === expectedReadCount) return;
    native.invalidate(this.handle, "a read was in progress at the commit; await every read");
  }

  /** @internal A refused call makes the commit fail, also if the caller catches the exception. */
  protected override startCall<T>(method: string, argumentCount: number, maxArgumentCount: number, start: () => T): T {
    try {
      return super.startCall(method, argumentCount, maxArgumentCount, start);
    } catch (error) {
      native.invalidate(this.handle, `an earlier call of ${method} threw ${String(error)}`);
      throw error;
    }
  }
}
