import type { OwnerLease } from "./owner_lease";
import type { RunRecord } from "./run_record";

/** A key, value or client ID. A string is encoded as UTF-8. */
export type Bytes = Uint8Array | string;

/** A `number` must be a safe integer. */
export type Integer = bigint | number;

export interface Row {
  key: Buffer;
  value: Buffer;
}

export interface ReadOptions {
  /** The read causes no conflict. */
  snapshot?: boolean;
}

export interface IterateOptions extends ReadOptions {
  reverse?: boolean;
}

export interface RangeOptions {
  /** Default: 0, which means all rows. */
  limit?: number;
  reverse?: boolean;
}

/** The keys in [begin, end). */
export interface Range extends RangeOptions {
  begin: Bytes;
  end: Bytes;
}

/** One element for each requested key and range. */
export interface ReadResult {
  values: (Buffer | undefined)[];
  ranges: Row[][];
}

export interface TimeoutOptions {
  /** Default: 30,000. */
  timeoutMs?: number;
}

export interface CancellableOptions extends TimeoutOptions {
  signal?: AbortSignal;
}

export interface RunOptions extends CancellableOptions {
  /** Receives the outcome, however the call ends. */
  record?: RunRecord;
}

/** The keys in [begin, end). `getPrefixRange` returns the first form. */
export type CacheRange = readonly [begin: Bytes, end: Bytes] | { begin: Bytes; end: Bytes };

export interface OpenSessionsOptions extends TimeoutOptions {
  /** The number of commits that a session with `cacheRanges` may have pending. Default: 16. */
  pipelineDepth?: number;
  /** Claims the client ID for this lease. Fails with `SessionOwnedError` if another live lease owns the ID. */
  lease?: OwnerLease;
  /** The claim also succeeds if the live lease with this ID is the owner. */
  expectedOwner?: Integer;
}

export interface SessionOptions extends OpenSessionsOptions {
  /** Rows to keep in memory. Anyone may write to them. */
  cacheRanges?: readonly CacheRange[];
}

/** "written": another client may have written to the session's loaded `cacheRanges`. */
export type SessionEventKind = "fenced" | "written";

export interface LeaseOptions extends TimeoutOptions {
  /** The lease ends after this long without a renewal. Default: 2,000. */
  ttlMs?: number;
  /** Anyone can read it, for example to find the address of an actor's engine. */
  value?: Bytes;
  /** "manual": the lease is renewed only while `renew` is called. Default: "automatic". */
  renew?: "automatic" | "manual";
}

/** An owner lease at one version. */
export interface LeaseRecord {
  id: bigint;
  name: Buffer;
  value: Buffer;
  isLive: boolean;
}

/** Selects one of `partCount` disjoint parts of about equal size. */
export interface ListSessionsOptions extends TimeoutOptions {
  partIndex?: number;
  partCount?: number;
}

export interface BeginOptions extends TimeoutOptions {
  /** Saves a round trip to the leader. Reads may then miss acknowledged commits, and are provisional until `commit`. */
  allowStale?: boolean;
}

export interface CommitOptions {
  /** A caller-owned identity; give both or neither. Its outcome is kept until `acknowledgeOutcomes`. */
  clientId?: Bytes;
  sequence?: Integer;
  /** Default: the timeout given to `begin`. */
  timeoutMs?: number;
}

export interface SnapshotOptions extends TimeoutOptions {
  /** Reads at this version, with no leader. */
  version?: Integer;
  /** Reads at the newest version that the node knows, with no leader. */
  allowStale?: boolean;
}

export interface ConnectOptions {
  /** Default: the cluster of the first node that answers. */
  clusterId?: string;
  /** Holds ca.crt, tls.crt and tls.key. Default: the directory that TILLERKV_TLS_DIR names, or else plaintext. */
  tlsDirectory?: string;
  /** The limit for the cached rows of all sessions. Default: 1 GiB, or a quarter of the available memory if less. */
  cacheMemoryBytes?: Integer;
}

export interface EnqueueOptions {
  /** No consumer receives the message earlier by its own clock. A number is in milliseconds, as from `Date.now()`. */
  deliverAt?: Date | number;
  /** Replaces the pending message with this ID. */
  messageId?: Bytes;
}

export interface ConsumeOptions extends CancellableOptions {
  /** After this many failures, a message moves to the queue whose name is `queue` + "/dead". Default: 5. */
  maxAttempts?: number;
  /** The number of messages that are claimed together and handled concurrently. Default: 1. */
  concurrency?: number;
}

export interface Message {
  value: Buffer;
  messageId: Buffer | undefined;
  /** Includes the current attempt. */
  attemptCount: number;
}

export interface CommitId {
  clientId: Buffer;
  sequence: bigint;
}

export type Outcome = { isCommitted: true; version: bigint } | { isCommitted: false; version: undefined };

/** Totals since `connect`. Resends and validations do not count as commit attempts. */
export interface Statistics {
  commitAttemptCount: number;
  commitCount: number;
  abortCount: number;
  unknownOutcomeCount: number;
  resendCount: number;
  connectionCount: number;
}

export interface ChangeFeedOptions {
  afterVersion: Integer;
  /** The feed ends after this version. By default it never ends. */
  untilVersion?: Integer;
  /** Bounds the wait for each change. By default nothing does. */
  timeoutMs?: number;
}

/** After an "import", read [key, end) at the version of its change. */
export type Mutation =
  | { type: "set"; key: Buffer; value: Buffer }
  | { type: "clear"; key: Buffer }
  | { type: "clear_range" | "import"; key: Buffer; end: Buffer }
  | { type: "add" | "set_max" | "set_min"; key: Buffer; delta: bigint };

/** One commit, clipped to the range of the feed. */
export interface Change {
  version: bigint;
  /** Unix time in seconds. */
  commitTime: number;
  clientId: Buffer;
  annotation: Buffer;
  mutations: Mutation[];
}

/** In a prefix, `{}` stands for the actor ID. See docs/actor-hosts.md. */
export interface ActorHostOptions extends TimeoutOptions {
  value?: Bytes | undefined;
  /** Default: 2,000. */
  ttlMs?: number | undefined;
  /** An actor without a call for this long is deactivated. Default: 300,000. */
  idleTimeoutMs?: number | undefined;
  cachePrefixes?: readonly Bytes[] | undefined;
  /** Where calls with a `requestId` store their results. */
  requestPrefix?: Bytes | undefined;
  /** The number of request IDs that each actor remembers. Default: 64. */
  requestHistory?: number | undefined;
  /** The number of actors that may have pending commits at a time. Default: 1,024. */
  maxPoolSize?: number | undefined;
  pipelineDepth?: number | undefined;
}

export interface ActorCallOptions extends RunOptions {
  /** The call takes effect at most once, and a repetition yields its result. IDs must grow with time. */
  requestId?: Bytes | undefined;
  /** Keys that are read while the actor's earlier calls run. */
  prefetch?: readonly Bytes[] | undefined;
}

export type ActorHostEvent =
  | [actorId: Buffer, kind: "deactivated" | "written"]
  | [actorId: undefined, kind: "unconfirmed" | "confirmed" | "ended"];

export interface ActorHostRecord {
  lease: LeaseRecord;
  groupCount: number;
  isDraining: boolean;
}

export interface ActorHostStatistics {
  groupCount: number;
  activeActorCount: number;
  poolSize: number;
  /** Totals of the calls that have started, and of those that found their actor's cache loaded. */
  callCount: number;
  cachedCallCount: number;
}
