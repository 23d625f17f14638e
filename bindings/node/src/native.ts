// Loads the addon, whose source is native/addon.cpp.
import { createError, type TillerKvError } from "./errors";
import type { PackedBuffers } from "./packed_buffers";
import type { Bytes, CommitId, Integer, LeaseRecord, Message, Outcome, Range } from "./types";
import type { ActorHostEvent, ActorHostOptions, ActorHostRecord, ActorHostStatistics } from "./types";
import type { SessionEventKind, Statistics } from "./types";

/** An opaque C++ object. */
export interface Handle {
  readonly brand: unique symbol;
}

export interface NativeWatch<T = bigint> {
  handle: Handle;
  result: Promise<T>;
}

export interface NativeStream<T> {
  /** An empty batch is the end of the stream. */
  readBatch: (timeoutMs: number) => Promise<T[]>;
  close: () => void;
}

export interface PackedChanges {
  /** For each change: version, commit time in ms and mutation count; then for each mutation its type and any delta. */
  integers: BigInt64Array;
  /** For each change: client ID and annotation; then for each mutation its key and any value or end. */
  strings: PackedBuffers;
  version: bigint;
  isLast: boolean;
}

export interface NativeChangeFeed {
  readBatch: (timeoutMs: number) => Promise<PackedChanges>;
  close: () => void;
}

interface PackedReads {
  values: PackedBuffers;
  ranges: PackedBuffers[];
}

type Timeout = number | undefined;
type Ranges = readonly (readonly Bytes[])[];
export type SessionArguments = [timeoutMs: Timeout, pipelineDepth?: number, lease?: Handle, expectedOwner?: Integer];

interface Native {
  setErrorFactory(factory: typeof createError): void;
  getPrefixEnd(prefix: Bytes): Buffer;

  createTupleFunctions(...classes: unknown[]): {
    pack(elements: unknown): Buffer;
    unpack(key: Uint8Array): unknown[];
    getPrefixRange(prefix: unknown): [Buffer, Buffer];
  };
  // These replace `setTimeout` and `process.nextTick`, which test frameworks fake.
  sleep(handle: Handle, delayMs: number): Promise<void>;
  drainMicrotasks(handle: Handle): Promise<void>;

  get(reader: Handle, key: Bytes, snapshot?: boolean): Promise<Buffer | undefined>;
  read(reader: Handle, keys: readonly Bytes[], ranges: readonly Range[], snapshot?: boolean): Promise<PackedReads>;
  iterateRange(reader: Handle, begin: Bytes, end: Bytes, reverse?: boolean, snapshot?: boolean): Handle;
  readPage(iterator: Handle, lastPageBytes: number): Promise<PackedBuffers> | undefined;
  watch(reader: Handle, timeoutMs: Timeout, key: Bytes): NativeWatch;
  watchRange(reader: Handle, timeoutMs: Timeout, begin: Bytes, end: Bytes): NativeWatch;
  cancelWatch(watch: Handle): void;
  getVersion(snapshot: Handle): bigint;
  closeHandle(handle: Handle): void;
  /** Tells V8 that a committed transaction has freed its buffers. */
  reportCommit(transaction: Handle): void;

  set(transaction: Handle, key: Bytes, value: Bytes): void;
  clear(transaction: Handle, key: Bytes): void;
  clearRange(transaction: Handle, begin: Bytes, end: Bytes): void;
  add(transaction: Handle, key: Bytes, delta: Integer): void;
  setVersionstampedKey(transaction: Handle, key: Bytes, offset: number, value: Bytes): void;
  setMax(transaction: Handle, key: Bytes, value: Integer): void;
  setMin(transaction: Handle, key: Bytes, value: Integer): void;
  setAnnotation(transaction: Handle, annotation: Bytes): void;
  addReadConflictRange(transaction: Handle, begin: Bytes, end: Bytes): void;
  appendRow(transaction: Handle, prefix: Bytes, value: Bytes): void;

  begin(source: Handle, timeoutMs: Timeout, isRun: boolean, allowStale?: boolean): Handle;
  commit(transaction: Handle, clientId?: Bytes, sequence?: Integer, timeoutMs?: number): Promise<bigint>;
  invalidate(transaction: Handle, reason: string): void;
  finishAttempt(transaction: Handle, hasFunctionFailed: boolean): Promise<Handle | undefined>;
  waitForTurn(transaction: Handle): Promise<void>;
  waitForRunEnd(transaction: Handle): Promise<void>;
  abandonRun(transaction: Handle): void;
  getSnapshotVersion(transaction: Handle): bigint;
  getCommitId(transaction: Handle): CommitId | undefined;

  enqueue(transaction: Handle, queue: Bytes, value: Bytes, unixTimeMs: number, messageId?: Bytes): void;
  cancelMessage(transaction: Handle, queue: Bytes, messageId: Bytes): void;
  createConsumer(source: Handle, queue: Bytes, maxAttempts?: number, concurrency?: number, timeoutMs?: number): Handle;
  claimMessages(consumer: Handle): Promise<Buffer[]>;
  takeMessage(consumer: Handle, transaction: Handle, claim: Buffer): Promise<Message | undefined>;
  releaseClaim(consumer: Handle, claim: Buffer): Promise<void>;
  stopClaims(consumer: Handle): void;

  createRecord(): Handle;
  attachRecord(transaction: Handle, record: Handle): void;
  getRecordOutcome(record: Handle): { isCommitted?: boolean; commitId?: CommitId; version?: bigint };

  openSession(database: Handle, clientId: Bytes, cacheRanges: Ranges, ...options: SessionArguments): Promise<Handle>;
  openSessions(
    database: Handle,
    sessions: readonly (readonly [Bytes, Ranges])[],
    ...options: SessionArguments
  ): NativeStream<[Buffer, Handle | TillerKvError]>;
  readSessionEvents(database: Handle): NativeStream<[Handle, SessionEventKind]>;
  hasCacheRanges(session: Handle): boolean;
  watchFence(session: Handle, timeoutMs: Timeout): NativeWatch<undefined>;
  getClientId(session: Handle): Buffer;
  getGeneration(session: Handle): bigint;
  getLastCommittedSequence(session: Handle): bigint;
  closeSession(session: Handle, timeoutMs: Timeout): Promise<void>;

  getCachedSnapshot(sessionOrHost: Handle, timeoutMs: Timeout, actorId?: Bytes): Handle;
  getCachedVersion(snapshot: Handle): bigint;
  getCachedValue(snapshot: Handle, key: Bytes): Buffer | undefined;
  getCachedValues(snapshot: Handle, keys: readonly Bytes[]): PackedBuffers;
  getCachedRows(snapshot: Handle, begin: Bytes, end: Bytes, limit?: Integer, reverse?: boolean): PackedBuffers;

  openLease(
    database: Handle,
    name: Bytes,
    ttlMs: Timeout,
    value: Bytes,
    isManual: boolean,
    timeoutMs: Timeout,
  ): Promise<Handle>;
  describeLease(lease: Handle): Omit<LeaseRecord, "isLive">;
  renewLease(lease: Handle): void;
  watchLeaseEnd(lease: Handle, timeoutMs: Timeout): NativeWatch<undefined>;
  isLeaseConfirmed(lease: Handle): boolean;
  watchConfirmation(lease: Handle, timeoutMs: Timeout): NativeWatch<undefined>;
  closeLease(lease: Handle, timeoutMs: Timeout): Promise<void>;
  revokeLease(database: Handle, leaseId: Integer, timeoutMs: Timeout): Promise<void>;
  listLeases(database: Handle, timeoutMs: Timeout): Promise<LeaseRecord[]>;
  watchLeases(database: Handle): NativeStream<LeaseRecord>;
  getOwner(database: Handle, clientId: Bytes, timeoutMs: Timeout): Promise<LeaseRecord | undefined>;
  listSessions(database: Handle, leaseId: Integer, index: number, count: number, timeoutMs: Timeout): Promise<Buffer[]>;

  openActorHost(
    database: Handle,
    actorSet: Bytes,
    name: Bytes,
    options: ActorHostOptions,
    cachePrefixes: Bytes[],
  ): Promise<Handle>;
  describeHost(host: Handle): LeaseRecord;
  beginActorCall(host: Handle, actorId: Bytes, timeoutMs: Timeout, requestId?: Bytes, prefetch?: Bytes[]): Handle;
  findRequestResult(attempt: Handle): Promise<[isStored: boolean, result: Buffer | undefined]>;
  storeRequestResult(attempt: Handle, result: unknown): void;
  deactivateActor(host: Handle, actorId: Bytes): void;
  readHostEvents(host: Handle): NativeStream<ActorHostEvent>;
  getHostStatistics(host: Handle): ActorHostStatistics;
  drainHost(host: Handle, timeoutMs: Timeout): Promise<void>;
  closeHost(host: Handle, timeoutMs: Timeout): Promise<void>;
  locateActor(database: Handle, actorSet: Bytes, actorId: Bytes, timeoutMs: Timeout): Promise<LeaseRecord | undefined>;
  listActorHosts(database: Handle, actorSet: Bytes, timeoutMs: Timeout): Promise<ActorHostRecord[]>;

  connect(addresses: string, clusterId: string, tlsDirectory: string, cacheMemoryBytes?: Integer): Handle;
  snapshot(database: Handle, version?: Integer, allowStale?: boolean, timeoutMs?: number): Promise<Handle>;
  readChanges(database: Handle, begin: Bytes, end: Bytes, after: Integer, until?: Integer): NativeChangeFeed;
  getOutcome(database: Handle, clientId: Bytes, sequence: Integer, timeoutMs: Timeout): Promise<Outcome>;
  acknowledgeOutcomes(database: Handle, clientId: Bytes, sequence: Integer, timeoutMs: Timeout): Promise<void>;
  deleteClient(database: Handle, clientId: Bytes, timeoutMs: Timeout): Promise<void>;
  getStatistics(database: Handle): Statistics;
  finishCalls(database: Handle, timeoutMs: number): Promise<void>;
  close(database: Handle): void;
  /** Returns the new count of all threads. */
  addPendingCalls(count: number): number;
}

type AddonFunction = (...parameters: unknown[]) => unknown;

/** The addon returns `null` for no value, and `undefined` if it cannot throw because its thread is being stopped. */
function wrapFunction(name: string, addonFunction: AddonFunction): AddonFunction {
  return (...parameters) => {
    const result = addonFunction(...parameters);
    if (result === undefined) throw new Error(`the thread is being stopped, so the outcome of ${name} is unknown`);
    return result ?? undefined;
  };
}

// eslint-disable-next-line @typescript-eslint/no-require-imports -- Bundlers and file tracers recognize only this form.
const addon = require("./tillerkv.node") as Record<string, AddonFunction>;
export const native = Object.fromEntries(
  Object.entries(addon).map(([name, addonFunction]) => [name, wrapFunction(name, addonFunction)]),
) as unknown as Native;
native.setErrorFactory(createError);
