import type { LeaseRecord } from "./types";

/** The base of all tillerkv errors. */
export class TillerKvError extends Error {
  // Literals, because minifiers rename classes.
  override readonly name: string = "TillerKvError";
  /** The name of the C++ `ErrorCode`. */
  declare readonly code: string;
  /** True only if the transaction has not taken effect, and will not without another `commit`. */
  declare readonly isRetryable: boolean;
  /** The identity of the commit, for `UnknownOutcomeError` and `SequenceReusedError`. */
  declare readonly clientId: Buffer;
  declare readonly sequence: bigint;
  declare readonly version: bigint | undefined;
  declare readonly conflictRange: [begin: Buffer, end: Buffer] | undefined;

  /** All fields, with each `bigint` as a decimal string. */
  toJSON(): unknown {
    const fields = Object.getOwnPropertyNames(this).map((name) => [name, this[name as keyof this]] as const);
    const convertValue = (_name: string, value: unknown) => (typeof value === "bigint" ? String(value) : value);
    return JSON.parse(JSON.stringify(Object.fromEntries(fields), convertValue));
  }
}

/** Another commit overwrote a read. `conflictRange` names the read, and `version` that commit. */
export class ConflictError extends TillerKvError {
  override readonly name = "ConflictError";
}

/** The snapshot is older than the history that the cluster keeps. */
export class TransactionTooOldError extends TillerKvError {
  override readonly name = "TransactionTooOldError";
}

/** `getOutcome` aborted the sequence before the commit arrived, or a session of its client ID rules it out. */
export class AbortedError extends TillerKvError {
  override readonly name = "AbortedError";
}

/** The version has not been committed. */
export class FutureVersionError extends TillerKvError {
  override readonly name = "FutureVersionError";
}

/** An operator has declared every replica of a key that is read or written lost. */
export class RangeLostError extends TillerKvError {
  override readonly name = "RangeLostError";
}

/** An import or a restore has reserved a key that is written. */
export class RangeReservedError extends TillerKvError {
  override readonly name = "RangeReservedError";
}

/** No leader was elected within the timeout. */
export class NoLeaderError extends TillerKvError {
  override readonly name = "NoLeaderError";
}

/** The cluster or the client refused the request under load. */
export class OverloadedError extends TillerKvError {
  override readonly name = "OverloadedError";
}

/** The table servers have no disk space for the commit. */
export class OutOfSpaceError extends TillerKvError {
  override readonly name = "OutOfSpaceError";
}

/** No node, or no replica of the data, was reachable within the timeout. */
export class UnavailableError extends TillerKvError {
  override readonly name = "UnavailableError";
}

/** The timeout expired before a reply, or before a watch saw a change. */
export class RequestTimeoutError extends TillerKvError {
  override readonly name = "RequestTimeoutError";
}

/** The commit may take effect. Commit again with `clientId` and `sequence`, or call `getOutcome`. */
export class UnknownOutcomeError extends TillerKvError {
  override readonly name = "UnknownOutcomeError";
}

/** The sequence has been acknowledged, so its outcome is no longer stored. */
export class OutcomeDiscardedError extends TillerKvError {
  override readonly name = "OutcomeDiscardedError";
}

/** The sequence was decided with other writes. `version` is that commit's, or undefined if it was rejected. */
export class SequenceReusedError extends TillerKvError {
  override readonly name = "SequenceReusedError";
}

/** A newer session has been opened for the client ID, or the session's owner lease has ended. */
export class SessionFencedError extends TillerKvError {
  override readonly name = "SessionFencedError";
}

/** Another live owner lease, `owner`, owns the client ID. */
export class SessionOwnedError extends TillerKvError {
  override readonly name = "SessionOwnedError";
  declare readonly owner: LeaseRecord;
}

/** The owner lease has ended. */
export class LeaseEndedError extends TillerKvError {
  override readonly name = "LeaseEndedError";
}

/** The call has not taken effect and cannot, because this host does not own the actor. `owner` probably does. */
export class NotOwnerError extends TillerKvError {
  override readonly name = "NotOwnerError";
  declare readonly owner: LeaseRecord | undefined;
}

/** An argument is invalid, or the transaction has ended. */
export class InvalidArgumentError extends TillerKvError {
  override readonly name = "InvalidArgumentError";
}

/** A key, value, transaction or client ID exceeds its size limit. */
export class TooLargeError extends TillerKvError {
  override readonly name = "TooLargeError";
}

/** The client's role does not permit the request. */
export class PermissionDeniedError extends TillerKvError {
  override readonly name = "PermissionDeniedError";
}

/** The nodes belong to another cluster. */
export class WrongClusterError extends TillerKvError {
  override readonly name = "WrongClusterError";
}

/** The peer is not a tillerkv node of this protocol version. */
export class ProtocolError extends TillerKvError {
  override readonly name = "ProtocolError";
}

/** The database or snapshot is closed. */
export class ClosedError extends TillerKvError {
  override readonly name = "ClosedError";
}

/** The watch was cancelled, or its transaction had written and did not commit. */
export class WatchCancelledError extends TillerKvError {
  override readonly name = "WatchCancelledError";
}

/** The `signal` of a `run` was aborted, and the call has written nothing. */
export class RunCancelledError extends TillerKvError {
  override readonly name = "RunCancelledError";
}

const CLASS_BY_CODE: Partial<Record<string, typeof TillerKvError>> = {
  conflict: ConflictError,
  transaction_too_old: TransactionTooOldError,
  aborted: AbortedError,
  future_version: FutureVersionError,
  range_lost: RangeLostError,
  range_reserved: RangeReservedError,
  no_leader: NoLeaderError,
  overloaded: OverloadedError,
  out_of_space: OutOfSpaceError,
  unavailable: UnavailableError,
  timeout: RequestTimeoutError,
  unknown_outcome: UnknownOutcomeError,
  outcome_discarded: OutcomeDiscardedError,
  sequence_reused: SequenceReusedError,
  session_fenced: SessionFencedError,
  session_owned: SessionOwnedError,
  lease_ended: LeaseEndedError,
  not_owner: NotOwnerError,
  invalid_argument: InvalidArgumentError,
  too_large: TooLargeError,
  permission_denied: PermissionDeniedError,
  wrong_cluster: WrongClusterError,
  protocol_error: ProtocolError,
  closed: ClosedError,
  cancelled: WatchCancelledError,
};

/** @internal Converts the fields of a C++ error. */
export function createError(message: string, details: { code: string; isRetryable: boolean }): TillerKvError {
  // The errors of a watch are never retryable.
  const isCancelledRun = details.code === "cancelled" && details.isRetryable;
  const errorClass = isCancelledRun ? RunCancelledError : (CLASS_BY_CODE[details.code] ?? TillerKvError);
  const error = Object.assign(new errorClass(message), details);
  // Loggers and test runners serialize a copy of the enumerable fields, in which a `bigint` would throw.
  for (const name of ["sequence", "version", "owner"]) Object.defineProperty(error, name, { enumerable: false });
  return error;
}
