import { performance } from "node:perf_hooks";

import type { NativeChangeFeed, PackedChanges } from "./native";
import { unpackValues } from "./packed_buffers";
import type { Change, Mutation } from "./types";

// In the order of ChangeMutation::Type.
const MUTATION_TYPES = ["set", "clear", "clear_range", "add", "set_max", "set_min", "import"] as const;
// The timeout of a read that starts after the deadline, and lets the addon report that.
const MIN_TIMEOUT_MS = 0.001;

function unpackChanges({ integers, strings }: PackedChanges): Change[] {
  const buffers = unpackValues(strings);
  let [integerIndex, bufferIndex] = [0, 0];
  const takeInteger = () => integers[integerIndex++] as unknown as bigint;
  const takeBuffer = () => buffers[bufferIndex++] as unknown as Buffer;
  const takeMutation = (): Mutation => {
    const type = MUTATION_TYPES[Number(takeInteger())] as unknown as Mutation["type"];
    const key = takeBuffer();
    if (type === "set") return { type, key, value: takeBuffer() };
    if (type === "clear_range" || type === "import") return { type, key, end: takeBuffer() };
    return type === "clear" ? { type, key } : { type, key, delta: takeInteger() };
  };
  const changes = [];
  while (integerIndex < integers.length) {
    const version = takeInteger();
    const commitTime = Number(takeInteger()) / 1000;
    const change: Change = { version, commitTime, clientId: takeBuffer(), annotation: takeBuffer(), mutations: [] };
    for (let count = Number(takeInteger()); count > 0; --count) change.mutations.push(takeMutation());
    changes.push(change);
  }
  return changes;
}

/** The commits of a key range. After a `RequestTimeoutError`, `next` may be called again, and loses no change. */
export class ChangeFeed implements AsyncIterableIterator<Change> {
  /** @internal Those that have not been yielded, newest first. */
  private changes: Change[] = [];
  /** @internal The cursor after `changes`. */
  private batchVersion: bigint;
  /** @internal */
  private hasEnded = false;
  /** @internal */
  private read: Promise<void> | undefined;

  /** @internal */
  constructor(
    /** @internal */
    private readonly source: NativeChangeFeed,
    /** @internal */
    private cursor: bigint,
    /** @internal */
    private readonly timeoutMs: number,
  ) {
    this.batchVersion = cursor;
  }

  /** The cursor to store: every change through this version has been yielded. */
  get version(): bigint {
    return this.cursor;
  }

  async next(): Promise<IteratorResult<Change, undefined>> {
    for (let timeoutMs = this.timeoutMs; ; ) {
      const value = this.changes.pop();
      this.cursor = value?.version ?? this.batchVersion;
      if (value) return { done: false, value };
      if (this.hasEnded) return { done: true, value };
      const startTime = performance.now();
      await (this.read ??= this.readBatch(timeoutMs).finally(() => (this.read = undefined)));
      timeoutMs = Math.max(timeoutMs - (performance.now() - startTime), MIN_TIMEOUT_MS);
    }
  }

  /** @internal */
  private async readBatch(timeoutMs: number): Promise<void> {
    const batch = await this.source.readBatch(timeoutMs);
    if (this.hasEnded) return;
    this.changes = unpackChanges(batch).reverse();
    this.batchVersion = batch.version;
    this.hasEnded = batch.isLast;
  }

  /** Ends the iteration, also for a reader that is waiting. Leaving a `for await` loop does the same. */
  close(): void {
    this.changes = [];
    this.batchVersion = this.cursor;
    this.hasEnded = true;
    this.source.close();
  }

  return(): Promise<IteratorResult<Change, undefined>> {
    this.close();
    return this.next();
  }

  [Symbol.asyncIterator](): this {
    return this;
  }
}
