import { type Handle, native, type NativeWatch } from "./native";
import type { Bytes, CommitId, CommitOptions, Integer, Range, RangeOptions } from "./types";
import type { ReadResult, Row, TimeoutOptions } from "./types";

function copyList<T>(list: readonly T[], name: string): T[] {
  // A single string or Buffer is iterable too, and would be read character by character.
  if (!Array.isArray(list)) throw new TypeError(`${name} must be an array`);
  return [...(list as T[])];
}

/** Runs from its creation, outlives its transaction or snapshot, and keeps the process alive until it ends. */
export class Watch {
  /** @internal */
  constructor(private readonly watch: NativeWatch) {
    // A watch that is never awaited must not cause an unhandled rejection.
    watch.result.catch(() => undefined);
  }

  /** Yields a version at which the watched rows differ. Rejects with `RequestTimeoutError` or `WatchCancelledError`. */
  wait(): Promise<bigint> {
    return this.watch.result;
  }

  cancel(): void {
    native.cancelWatch(this.watch.handle);
  }
}

/** Reads may be concurrent, and all use one snapshot. */
export abstract class Reader {
  /** @internal */
  constructor(
    /** @internal */
    protected readonly handle: Handle,
    /** @internal */
    private readonly handleNewWatch?: (watch: Watch) => void,
  ) {}

  /** Yields `undefined` for an absent key. */
  async get(key: Bytes): Promise<Buffer | undefined> {
    return await native.get(this.handle, key);
  }

  async getMany(keys: readonly Bytes[]): Promise<(Buffer | undefined)[]> {
    return (await this.read(keys)).values;
  }

  /** Yields the first `limit` rows of [begin, end), in descending order if `reverse`. */
  async getRange(begin: Bytes, end: Bytes, options: RangeOptions = {}): Promise<Row[]> {
    return (await this.read([], [{ ...options, begin, end }])).ranges[0] as Row[];
  }

  /** Reads several keys and ranges in one round trip. */
  async read(keys: readonly Bytes[], ranges: readonly Range[] = []): Promise<ReadResult> {
    return await native.read(this.handle, copyList(keys, "keys"), copyList(ranges, "ranges"));
  }

  /**
   * Reads `key`, and watches for a value that differs from the one that this reader sees. If a transaction has written
   * before this call, the watch starts after its commit.
   */
  watch(key: Bytes, options: TimeoutOptions = {}): Watch {
    return this.createWatch(native.watch(this.handle, options.timeoutMs, key));
  }

  /** Like `watch`, for the rows of [begin, end). */
  watchRange(begin: Bytes, end: Bytes, options: TimeoutOptions = {}): Watch {
    return this.createWatch(native.watchRange(this.handle, options.timeoutMs, begin, end));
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
    native.closeSnapshot(this.handle);
  }
}

/** Reads see the transaction's earlier writes, and are provisional until the commit succeeds. */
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
    native.set(this.handle, key, value);
  }

  clear(key: Bytes): void {
    native.clear(this.handle, key);
  }

  clearRange(begin: Bytes, end: Bytes): void {
    native.clearRange(this.handle, begin, end);
  }

  /** Adds to a little-endian int64 without reading it. An absent key is 0, and overflow wraps. */
  add(key: Bytes, delta: Integer): void {
    native.add(this.handle, key, delta);
  }

  /** Sets `key` with its 8 bytes at `offset` replaced by the big-endian commit version. Own reads miss the row. */
  setVersionstampedKey(key: Bytes, offset: number, value: Bytes): void {
    native.setVersionstampedKey(this.handle, key, offset, value);
  }

  /**
   * Sets the key `prefix` + commit version (8 bytes) + index of this call in the transaction (4 bytes). The keys under
   * `prefix` then sort in commit order, and concurrent appends never conflict.
   */
  appendRow(prefix: Bytes, value: Bytes): void {
    native.appendRow(this.handle, prefix, value);
  }

  /** Yields the commit version. After `UnknownOutcomeError`, another call resends the same commit. */
  async commit(options: CommitOptions = {}): Promise<bigint> {
    return await native.commit(this.handle, options.clientId, options.sequence, options.timeoutMs);
  }
}
