import type { NativeStream } from "./native";

/** @internal The elements that readers have received and not yet yielded. */
export class ElementBuffer<T> {
  readonly elements: T[] = [];
  /** Of the readers that wait. The one that has received a batch may never take all of it. */
  readonly wakeCallbacks = new Set<() => void>();
}

/** Elements that arrive over time. After a `RequestTimeoutError`, `next` may be called again, and loses no element. */
export class Stream<T> implements AsyncIterableIterator<T> {
  /** @internal */
  private read: Promise<boolean> | undefined;
  /** @internal */
  private isClosed = false;

  /** @internal */
  constructor(
    /** @internal */
    private readonly source: NativeStream<T>,
    /** @internal */
    private readonly timeoutMs: number,
    /** @internal Takes the elements that `close` has left unread. */
    private readonly discard: (elements: T[]) => void = () => undefined,
    /** @internal */
    private readonly buffer = new ElementBuffer<T>(),
  ) {}

  async next(): Promise<IteratorResult<T, undefined>> {
    while (!this.isClosed) {
      const value = this.buffer.elements.shift();
      if (value !== undefined) return { value };
      if (!(await this.waitForElements())) break;
    }
    return { done: true, value: undefined };
  }

  /** @internal Resolves to false at the end of the stream. */
  private async waitForElements(): Promise<boolean> {
    let wake!: () => void;
    const hasElements = new Promise<boolean>((resolve, reject) => {
      wake = () => {
        resolve(true);
      };
      // A read that outlives this wait must not end a later one at its own timeout.
      const isInherited = this.read !== undefined;
      this.read ??= this.readBatch().finally(() => (this.read = undefined));
      this.read.then(resolve, isInherited ? wake : reject);
    });
    this.buffer.wakeCallbacks.add(wake);
    try {
      return await hasElements;
    } finally {
      this.buffer.wakeCallbacks.delete(wake);
    }
  }

  /** @internal Resolves to false at the end of the stream. */
  private async readBatch(): Promise<boolean> {
    const batch = await this.source.readBatch(this.timeoutMs);
    for (const element of batch) this.buffer.elements.push(element);
    if (this.isClosed) this.discard(this.buffer.elements);
    if (batch.length > 0) for (const wake of this.buffer.wakeCallbacks) wake();
    return batch.length > 0;
  }

  /** Ends the iteration, also for a reader that is waiting. Leaving a `for await` loop does the same. */
  close(): void {
    this.isClosed = true;
    this.source.close();
    this.discard(this.buffer.elements);
  }

  return(): Promise<IteratorResult<T, undefined>> {
    this.close();
    return this.next();
  }

  [Symbol.asyncIterator](): this {
    return this;
  }
}

/** @internal */
export function convertElements<T, U>(source: NativeStream<T>, convert: (element: T) => U): NativeStream<U> {
  return { readBatch: async (timeoutMs) => (await source.readBatch(timeoutMs)).map(convert), close: source.close };
}
