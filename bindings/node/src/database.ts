import { ActorHost } from "./actor_host";
import { checkArgumentCount, checkOptions, checkSignal, copyList, listenForAbort } from "./arguments";
import { CachedSnapshot } from "./cached_snapshot";
import { ChangeFeed } from "./change_feed";
import { ClosedError, TillerKvError } from "./errors";
import { type Handle, native, type SessionArguments } from "./native";
import { OwnerLease, waitForWatch } from "./owner_lease";
import { checkRunOptions, runCall, type TransactionFunction } from "./run_call";
import { convertElements, ElementBuffer, Stream } from "./stream";
import { Snapshot, Transaction } from "./transaction";
import type { BeginOptions, Bytes, CacheRange, CancellableOptions, ConnectOptions, Integer, Outcome } from "./types";
import type { LeaseOptions, LeaseRecord, ListSessionsOptions, OpenSessionsOptions, SessionEventKind } from "./types";
import type { RunOptions, SessionOptions, SnapshotOptions, Statistics, TimeoutOptions } from "./types";
import type { ActorHostOptions, ActorHostRecord, ChangeFeedOptions, ConsumeOptions, Message } from "./types";

type MessageHandler = (tx: Transaction, message: Message) => unknown;

function parseCacheRange(range: CacheRange): readonly Bytes[] {
  if (Array.isArray(range) && range.length === 2) return range as readonly Bytes[];
  const bounds = range as { begin: Bytes; end: Bytes };
  checkOptions("a range of cacheRanges", bounds, ["begin", "end"]);
  return [bounds.begin, bounds.end];
}

function getSessionArguments(options: OpenSessionsOptions): SessionArguments {
  const { timeoutMs, pipelineDepth, lease, expectedOwner } = options;
  if (lease !== undefined && !(lease instanceof OwnerLease)) throw new TypeError("lease must be an OwnerLease");
  return [timeoutMs, pipelineDepth, lease?.handle, expectedOwner];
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
    checkRunOptions(options);
    return await runCall(fn, native.begin(this.handle, options.timeoutMs, true), this.isCached, options);
  }

  /**
   * Runs `handler` for each message that is due, and removes it in the same commit. `timeoutMs` bounds each attempt.
   * Resolves after `close` or `signal`, once the running handlers have finished.
   */
  async consume(queue: Bytes, handler: MessageHandler, options: ConsumeOptions = {}): Promise<void> {
    checkArgumentCount("consume", arguments.length, 3);
    checkOptions("consume", options, ["maxAttempts", "concurrency", "timeoutMs", "signal"]);
    checkSignal(options.signal);
    if (typeof handler !== "function") throw new TypeError("handler must be a function");
    const { timeoutMs } = options;
    const consumer = native.createConsumer(this.handle, queue, options.maxAttempts, options.concurrency, timeoutMs);
    const handleClaim = async (claim: Buffer) => {
      const callHandler = async (tx: Transaction) => {
        const message = await native.takeMessage(consumer, tx.handle, claim);
        return message && handler(tx, message);
      };
      try {
        await this.run(callHandler, { timeoutMs });
      } catch (error) {
        if (!(error instanceof ClosedError)) console.warn("tillerkv: a handler of consume failed:", error);
        await native.releaseClaim(consumer, claim);
      }
    };
    const stopListening = listenForAbort(options.signal, () => {
      native.stopClaims(consumer);
    });
    try {
      for (let claims; (claims = await native.claimMessages(consumer)).length > 0; ) {
        await Promise.all(claims.map(handleClaim));
      }
    } finally {
      stopListening?.();
      native.stopClaims(consumer);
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
   * Returns the cached rows at one committed version, with the session's later acknowledged commits. It blocks only
   * while the cache is behind, for at most `timeoutMs` (default: 1,000); see docs/sessions.md.
   */
  getCachedSnapshot(options: TimeoutOptions = {}): CachedSnapshot {
    checkArgumentCount("getCachedSnapshot", arguments.length, 1);
    checkOptions("getCachedSnapshot", options, ["timeoutMs"]);
    return new CachedSnapshot(native.getCachedSnapshot(this.handle, options.timeoutMs));
  }

  /**
   * Resolves once a newer session has been opened. `RequestTimeoutError` does not prove that there is none. `signal`
   * ends the wait with `WatchCancelledError`, and `close` with `ClosedError`.
   */
  async waitUntilFenced(options: CancellableOptions = {}): Promise<void> {
    checkArgumentCount("waitUntilFenced", arguments.length, 1);
    checkOptions("waitUntilFenced", options, ["timeoutMs", "signal"]);
    checkSignal(options.signal);
    await waitForWatch(native.watchFence(this.handle, options.timeoutMs), options.signal);
  }

  /** Refuses further calls, waits for the earlier ones, acknowledges the delivered outcomes, and frees the cache. */
  async close(options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("close", arguments.length, 1);
    checkOptions("close", options, ["timeoutMs"]);
    await native.closeSession(this.handle, options.timeoutMs);
  }
}

/** Gives each session of a database one object, so that an event has the one that the application holds. */
class SessionTable {
  private readonly sessions = new Map<string, WeakRef<Session>>();
  private readonly registry = new FinalizationRegistry<string>((key) => {
    if (!this.sessions.get(key)?.deref()) this.sessions.delete(key);
  });
  /** Received and not yet yielded. The next stream continues with those that a closed one has left. */
  readonly events = new ElementBuffer<[Session, SessionEventKind]>();

  wrapSession(handle: Handle): Session {
    const session = new Session(handle, native.hasCacheRanges(handle));
    const key = `${String(session.generation)}/${session.clientId.toString("latin1")}`;
    const existing = this.sessions.get(key)?.deref();
    if (existing) return existing;
    this.sessions.set(key, new WeakRef(session));
    this.registry.register(session, key);
    return session;
  }
}

/** A client with its own thread. It keeps the process alive only while a call or a watch is pending. */
export class Database extends TransactionSource {
  /** @internal */
  private readonly sessions = new SessionTable();

  /** By default, includes every commit acknowledged before the call. */
  async snapshot(options: SnapshotOptions = {}): Promise<Snapshot> {
    checkArgumentCount("snapshot", arguments.length, 1);
    checkOptions("snapshot", options, ["version", "allowStale", "timeoutMs"]);
    return new Snapshot(await native.snapshot(this.handle, options.version, options.allowStale, options.timeoutMs));
  }

  /**
   * Yields each commit after `afterVersion` that wrote in [begin, end), once and in version order. Throws
   * `TransactionTooOldError` if the log no longer holds the next one.
   */
  readChanges(begin: Bytes, end: Bytes, options: ChangeFeedOptions): ChangeFeed {
    checkArgumentCount("readChanges", arguments.length, 3);
    checkOptions("readChanges", options, ["afterVersion", "untilVersion", "timeoutMs"]);
    const source = native.readChanges(this.handle, begin, end, options.afterVersion, options.untilVersion);
    return new ChangeFeed(source, BigInt(options.afterVersion), options.timeoutMs ?? Infinity);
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

  /**
   * Fences the session of `clientId`, discards its outcomes, and removes the ID from the system rows. Afterwards only a
   * new session can commit under it. After `UnknownOutcomeError`, call it again.
   */
  async deleteClient(clientId: Bytes, options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("deleteClient", arguments.length, 2);
    checkOptions("deleteClient", options, ["timeoutMs"]);
    await native.deleteClient(this.handle, clientId, options.timeoutMs);
  }

  /** Fences the older sessions of `clientId`, and loads `cacheRanges` into memory. */
  async openSession(clientId: Bytes, options: SessionOptions = {}): Promise<Session> {
    checkArgumentCount("openSession", arguments.length, 2);
    checkOptions("openSession", options, ["cacheRanges", "pipelineDepth", "lease", "expectedOwner", "timeoutMs"]);
    const ranges = copyList(options.cacheRanges ?? [], "cacheRanges").map(parseCacheRange);
    const session = await native.openSession(this.handle, clientId, ranges, ...getSessionArguments(options));
    return this.sessions.wrapSession(session);
  }

  /**
   * Opens many sessions with the capacity that commits and `openSession` leave, and yields a result for each, as they
   * finish. `timeoutMs` bounds the whole call. Closing the stream closes the sessions that it has not yielded.
   */
  openSessions(
    sessions: Iterable<readonly [clientId: Bytes, cacheRanges: readonly CacheRange[]]>,
    options: OpenSessionsOptions = {},
  ): Stream<[clientId: Buffer, result: Session | TillerKvError]> {
    checkArgumentCount("openSessions", arguments.length, 2);
    checkOptions("openSessions", options, ["pipelineDepth", "lease", "expectedOwner", "timeoutMs"]);
    const requests = [...sessions].map(
      ([clientId, ranges]) => [clientId, copyList(ranges, "cacheRanges").map(parseCacheRange)] as const,
    );
    const source = convertElements(
      native.openSessions(this.handle, requests, ...getSessionArguments(options)),
      ([clientId, result]): [Buffer, Session | TillerKvError] => [
        clientId,
        result instanceof TillerKvError ? result : this.sessions.wrapSession(result),
      ],
    );
    return new Stream(source, Infinity, (unread) => {
      for (const [, result] of unread.splice(0)) {
        // After a timeout the closing continues in the background.
        if (result instanceof Session) result.close().catch(() => undefined);
      }
    });
  }

  /** Unread events of one kind and session coalesce. `timeoutMs` bounds the wait for each; by default nothing does. */
  readSessionEvents(options: TimeoutOptions = {}): Stream<[session: Session, kind: SessionEventKind]> {
    checkArgumentCount("readSessionEvents", arguments.length, 1);
    checkOptions("readSessionEvents", options, ["timeoutMs"]);
    const source = convertElements(
      native.readSessionEvents(this.handle),
      ([session, kind]): [Session, SessionEventKind] => [this.sessions.wrapSession(session), kind],
    );
    return new Stream(source, options.timeoutMs ?? Infinity, undefined, this.sessions.events);
  }

  /** Ends an older lease of that name. */
  async openLease(name: Bytes, options: LeaseOptions = {}): Promise<OwnerLease> {
    checkArgumentCount("openLease", arguments.length, 2);
    checkOptions("openLease", options, ["ttlMs", "value", "renew", "timeoutMs"]);
    const { ttlMs, value = "", renew = "automatic", timeoutMs } = options;
    if (!["automatic", "manual"].includes(renew)) throw new TypeError('renew must be "automatic" or "manual"');
    return new OwnerLease(await native.openLease(this.handle, name, ttlMs, value, renew === "manual", timeoutMs));
  }

  /** Ends the lease, if it is live. */
  async revokeLease(leaseId: Integer, options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("revokeLease", arguments.length, 2);
    checkOptions("revokeLease", options, ["timeoutMs"]);
    await native.revokeLease(this.handle, leaseId, options.timeoutMs);
  }

  /** Resolves to the live leases, and the ended ones that still own sessions, by ascending ID. */
  async listLeases(options: TimeoutOptions = {}): Promise<LeaseRecord[]> {
    checkArgumentCount("listLeases", arguments.length, 1);
    checkOptions("listLeases", options, ["timeoutMs"]);
    return await native.listLeases(this.handle, options.timeoutMs);
  }

  /** Yields the records of `listLeases`, and then one for each change. `timeoutMs` is as in `readSessionEvents`. */
  watchLeases(options: TimeoutOptions = {}): Stream<LeaseRecord> {
    checkArgumentCount("watchLeases", arguments.length, 1);
    checkOptions("watchLeases", options, ["timeoutMs"]);
    return new Stream(native.watchLeases(this.handle), options.timeoutMs ?? Infinity);
  }

  /** Resolves to the live lease that owns `clientId`. */
  async getOwner(clientId: Bytes, options: TimeoutOptions = {}): Promise<LeaseRecord | undefined> {
    checkArgumentCount("getOwner", arguments.length, 2);
    checkOptions("getOwner", options, ["timeoutMs"]);
    return await native.getOwner(this.handle, clientId, options.timeoutMs);
  }

  /** Resolves to the client IDs that the live or ended lease owns. */
  async listSessions(leaseId: Integer, options: ListSessionsOptions = {}): Promise<Buffer[]> {
    checkArgumentCount("listSessions", arguments.length, 2);
    checkOptions("listSessions", options, ["partIndex", "partCount", "timeoutMs"]);
    const { partIndex = 0, partCount = 1 } = options;
    return await native.listSessions(this.handle, leaseId, partIndex, partCount, options.timeoutMs);
  }

  /** Joins the hosts of `actorSet`, and ends an older one of that name. */
  async openActorHost(actorSet: Bytes, name: Bytes, options: ActorHostOptions = {}): Promise<ActorHost> {
    checkArgumentCount("openActorHost", arguments.length, 3);
    checkOptions("openActorHost", options, [
      "value",
      "ttlMs",
      "idleTimeoutMs",
      "cachePrefixes",
      "requestPrefix",
      "requestHistory",
      "maxPoolSize",
      "pipelineDepth",
      "timeoutMs",
    ]);
    const cachePrefixes = copyList(options.cachePrefixes ?? [], "cachePrefixes");
    return new ActorHost(await native.openActorHost(this.handle, actorSet, name, options, cachePrefixes));
  }

  /** Resolves to the actor's probable host from a cached directory, unless it has no live one. */
  async locateActor(actorSet: Bytes, actorId: Bytes, options: TimeoutOptions = {}): Promise<LeaseRecord | undefined> {
    checkArgumentCount("locateActor", arguments.length, 3);
    checkOptions("locateActor", options, ["timeoutMs"]);
    return await native.locateActor(this.handle, actorSet, actorId, options.timeoutMs);
  }

  /** Resolves to the live hosts by ascending name, from that directory. */
  async listActorHosts(actorSet: Bytes, options: TimeoutOptions = {}): Promise<ActorHostRecord[]> {
    checkArgumentCount("listActorHosts", arguments.length, 2);
    checkOptions("listActorHosts", options, ["timeoutMs"]);
    return await native.listActorHosts(this.handle, actorSet, options.timeoutMs);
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
