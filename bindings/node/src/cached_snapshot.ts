import { checkArgumentCount, checkOptions, copyList } from "./arguments";
import { type Handle, native } from "./native";
import { unpackRows, unpackValues } from "./packed_buffers";
import type { Bytes, RangeOptions, Row } from "./types";

/** Immutable rows of a session's `cacheRanges`. A read outside them throws `InvalidArgumentError`. */
export class CachedSnapshot {
  /** @internal */
  constructor(
    /** @internal */
    private readonly handle: Handle,
  ) {}

  /** The rows include every commit through this version, and beyond it only those of the session. */
  get version(): bigint {
    return native.getCachedVersion(this.handle);
  }

  /** Returns `undefined` for an absent key. */
  get(key: Bytes): Buffer | undefined {
    checkArgumentCount("get", arguments.length, 1);
    return native.getCachedValue(this.handle, key);
  }

  getMany(keys: readonly Bytes[]): (Buffer | undefined)[] {
    checkArgumentCount("getMany", arguments.length, 1);
    return unpackValues(native.getCachedValues(this.handle, copyList(keys, "keys")));
  }

  /** Returns the first `limit` rows of [begin, end), in descending order if `reverse`. */
  getRange(begin: Bytes, end: Bytes, options: RangeOptions = {}): Row[] {
    checkArgumentCount("getRange", arguments.length, 3);
    checkOptions("getRange", options, ["limit", "reverse"]);
    return unpackRows(native.getCachedRows(this.handle, begin, end, options.limit, options.reverse));
  }
}
