import { checkArgumentCount, checkOptions, copyList } from "./arguments";
import { CachedSnapshot } from "./cached_snapshot";
import { type Handle, native } from "./native";
import { checkRunOptions, runCall, type TransactionFunction } from "./run_call";
import { ElementBuffer, Stream } from "./stream";
import type { Transaction } from "./transaction";
import type { ActorCallOptions, ActorHostEvent, ActorHostStatistics, Bytes } from "./types";
import type { LeaseRecord, TimeoutOptions } from "./types";

async function callOnce(fn: TransactionFunction<unknown>, tx: Transaction): Promise<Buffer | undefined> {
  const [isStored, storedResult] = await native.findRequestResult(tx.handle);
  if (isStored) return storedResult;
  const result = await fn(tx);
  native.storeRequestResult(tx.handle, result);
  return result === undefined ? undefined : Buffer.from(result as Bytes);
}

/** Runs the calls of the actors that this process owns. Its database keeps it until `close`. */
export class ActorHost {
  /** The record that `locateActor` returns for this host's actors. */
  readonly lease: LeaseRecord;
  /** @internal Received and not yet yielded. The next stream continues with those that a closed one has left. */
  private readonly events = new ElementBuffer<ActorHostEvent>();

  /** @internal */
  constructor(
    /** @internal */
    private readonly handle: Handle,
  ) {
    this.lease = native.describeHost(handle);
  }

  /**
   * Like `run` of a cached session. Fails with `NotOwnerError` if another host has the actor.
   * With `requestId`, the call takes effect at most once, and `fn` must return nothing or up to 1,024 bytes.
   */
  run(
    actorId: Bytes,
    // eslint-disable-next-line @typescript-eslint/no-invalid-void-type -- A function without `return` yields void.
    fn: TransactionFunction<Bytes | undefined | void>,
    options: ActorCallOptions & { requestId: Bytes },
  ): Promise<Buffer | undefined>;
  run<T>(actorId: Bytes, fn: TransactionFunction<T>, options?: Omit<ActorCallOptions, "requestId">): Promise<T>;
  async run(actorId: Bytes, fn: TransactionFunction<unknown>, options: ActorCallOptions = {}): Promise<unknown> {
    checkArgumentCount("run", arguments.length, 3);
    checkOptions("run", options, ["requestId", "prefetch", "timeoutMs", "signal", "record"]);
    checkRunOptions(options);
    const { requestId } = options;
    const prefetch = options.prefetch === undefined ? undefined : copyList(options.prefetch, "prefetch");
    const attempt = native.beginActorCall(this.handle, actorId, options.timeoutMs, requestId, prefetch);
    return await runCall(requestId === undefined ? fn : (tx) => callOnce(fn, tx), attempt, true, options);
  }

  /** See `Session.getCachedSnapshot`. The actor must be active, and the host confirmed. */
  getCachedSnapshot(actorId: Bytes, options: TimeoutOptions = {}): CachedSnapshot {
    checkArgumentCount("getCachedSnapshot", arguments.length, 2);
    checkOptions("getCachedSnapshot", options, ["timeoutMs"]);
    return new CachedSnapshot(native.getCachedSnapshot(this.handle, options.timeoutMs, actorId));
  }

  /** Frees the actor's cache once its earlier calls have ended, unless another call follows. Does not wait. */
  deactivate(actorId: Bytes): void {
    checkArgumentCount("deactivate", arguments.length, 1);
    native.deactivateActor(this.handle, actorId);
  }

  /** Ends after `close`. Equal unread events coalesce. `timeoutMs` bounds the wait for each event. */
  readEvents(options: TimeoutOptions = {}): Stream<ActorHostEvent> {
    checkArgumentCount("readEvents", arguments.length, 1);
    checkOptions("readEvents", options, ["timeoutMs"]);
    return new Stream(native.readHostEvents(this.handle), options.timeoutMs ?? Infinity, undefined, this.events);
  }

  getStatistics(): ActorHostStatistics {
    checkArgumentCount("getStatistics", arguments.length, 0);
    return native.getHostStatistics(this.handle);
  }

  /** Lets the other hosts take all actors, for good. Resolves when it owns none, or all hosts are draining. */
  async drain(options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("drain", arguments.length, 1);
    checkOptions("drain", options, ["timeoutMs"]);
    await native.drainHost(this.handle, options.timeoutMs);
  }

  /** Drains, refuses further calls, waits for the earlier ones, and ends the lease. */
  async close(options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("close", arguments.length, 1);
    checkOptions("close", options, ["timeoutMs"]);
    await native.closeHost(this.handle, options.timeoutMs);
  }
}
