// Loads the addon, whose source is native/addon.cpp.
import { createRequire } from "node:module";

import { createError } from "./errors";
import type { Bytes, CommitId, Integer, Outcome, Range, ReadResult, Statistics } from "./types";

/** An opaque C++ object. */
export interface Handle {
  readonly brand: unique symbol;
}

export interface NativeWatch<T = bigint> {
  handle: Handle;
  result: Promise<T>;
}

type Timeout = number | undefined;

interface Native {
  setErrorFactory(factory: typeof createError): void;
  getPrefixEnd(prefix: Bytes): Buffer;

  get(reader: Handle, key: Bytes): Promise<Buffer | undefined>;
  read(reader: Handle, keys: readonly Bytes[], ranges: readonly Range[]): Promise<ReadResult>;
  watch(reader: Handle, timeoutMs: Timeout, key: Bytes): NativeWatch;
  watchRange(reader: Handle, timeoutMs: Timeout, begin: Bytes, end: Bytes): NativeWatch;
  cancelWatch(watch: Handle): void;
  getVersion(snapshot: Handle): bigint;
  closeSnapshot(snapshot: Handle): void;

  set(transaction: Handle, key: Bytes, value: Bytes): void;
  clear(transaction: Handle, key: Bytes): void;
  clearRange(transaction: Handle, begin: Bytes, end: Bytes): void;
  add(transaction: Handle, key: Bytes, delta: Integer): void;
  setVersionstampedKey(transaction: Handle, key: Bytes, offset: number, value: Bytes): void;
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

  createRecord(): Handle;
  attachRecord(transaction: Handle, record: Handle): void;
  getRecordOutcome(record: Handle): { isCommitted?: boolean; commitId?: CommitId; version?: bigint };

  openSession(
    database: Handle,
    clientId: Bytes,
    timeoutMs: Timeout,
    cacheRanges: readonly (readonly Bytes[])[],
    pipelineDepth?: number,
  ): Promise<Handle>;
  watchFence(session: Handle, timeoutMs: Timeout): NativeWatch<undefined>;
  getClientId(session: Handle): Buffer;
  getGeneration(session: Handle): bigint;
  getLastCommittedSequence(session: Handle): bigint;
  closeSession(session: Handle, timeoutMs: Timeout): Promise<void>;

  connect(addresses: string, clusterId: string, tlsDirectory: string, cacheMemoryBytes?: Integer): Handle;
  snapshot(database: Handle, version?: Integer, allowStale?: boolean, timeoutMs?: number): Promise<Handle>;
  getOutcome(database: Handle, clientId: Bytes, sequence: Integer, timeoutMs: Timeout): Promise<Outcome>;
  acknowledgeOutcomes(database: Handle, clientId: Bytes, sequence: Integer, timeoutMs: Timeout): Promise<void>;
  getStatistics(database: Handle): Statistics;
  finishCalls(database: Handle, timeoutMs: number): Promise<void>;
  close(database: Handle): void;
}

export const native = createRequire(__filename)("./tillerkv.node") as Native;
native.setErrorFactory(createError);
