"""The exception classes, and the record that one of them carries."""

from typing import NamedTuple


class LeaseRecord(NamedTuple):
    """An owner lease at one version."""

    id: int
    name: bytes
    value: bytes
    is_live: bool


class Error(Exception):
    """The base of all tillerkv errors.

    `is_retryable` is true only if the transaction has not taken effect, and will not without another `commit`.
    """

    code: str = "error"
    is_retryable: bool = False
    client_id: bytes = b""
    sequence: int = 0
    version: int | None = None
    conflict_range: tuple[bytes, bytes] | None = None


class ConflictError(Error):
    """Another commit overwrote a read. `conflict_range` names the read, and `version` that commit."""

    code = "conflict"


class TransactionTooOldError(Error):
    """The snapshot is older than the history that the cluster keeps."""

    code = "transaction_too_old"


class AbortedError(Error):
    """`get_outcome` aborted the sequence before the commit arrived, or a session of its client ID rules it out."""

    code = "aborted"


class FutureVersionError(Error):
    """The version has not been committed."""

    code = "future_version"


class RangeLostError(Error):
    """An operator has declared every replica of a key that is read or written lost."""

    code = "range_lost"


class RangeReservedError(Error):
    """An import or a restore has reserved a key that is written."""

    code = "range_reserved"


class NoLeaderError(Error):
    """No leader was elected within the timeout."""

    code = "no_leader"


class OverloadedError(Error):
    """The cluster or the client refused the request under load."""

    code = "overloaded"


class OutOfSpaceError(Error):
    """The table servers have no disk space for the commit."""

    code = "out_of_space"


class UnavailableError(Error):
    """No node, or no replica of the data, was reachable within the timeout."""

    code = "unavailable"


class RequestTimeoutError(Error):
    """The timeout expired before a reply, or before a watch saw a change."""

    code = "timeout"


class UnknownOutcomeError(Error):
    """The commit may take effect. Commit again with `client_id` and `sequence`, or call `get_outcome`."""

    code = "unknown_outcome"


class OutcomeDiscardedError(Error):
    """The sequence has been acknowledged, so its outcome is no longer stored."""

    code = "outcome_discarded"


class SequenceReusedError(Error):
    """The sequence was decided with other writes. `version` is that commit's, or None if it was rejected."""

    code = "sequence_reused"


class SessionFencedError(Error):
    """A newer session has been opened for the client ID, or the session's owner lease has ended."""

    code = "session_fenced"


class SessionOwnedError(Error):
    """Another live owner lease, `owner`, owns the client ID."""

    code = "session_owned"
    owner: LeaseRecord


class LeaseEndedError(Error):
    """The owner lease has ended."""

    code = "lease_ended"


class NotOwnerError(Error):
    """The call has not taken effect and cannot, because this host does not own the actor. `owner` probably does."""

    code = "not_owner"
    owner: LeaseRecord | None = None


class InvalidArgumentError(Error, ValueError):
    """An argument is invalid, or the transaction has ended."""

    code = "invalid_argument"


class TooLargeError(Error, ValueError):
    """A key, value, transaction or client ID exceeds its size limit."""

    code = "too_large"


class PermissionDeniedError(Error):
    """The client's role does not permit the request."""

    code = "permission_denied"


class WrongClusterError(Error):
    """The nodes belong to another cluster."""

    code = "wrong_cluster"


class ProtocolError(Error):
    """The peer is not a tillerkv node of this protocol version."""

    code = "protocol_error"


class ClosedError(Error):
    """The database or snapshot is closed, or the object was created before a fork."""

    code = "closed"


class WatchCancelledError(Error):
    """The watch was cancelled, or its transaction had written and did not commit."""

    code = "cancelled"


_CLASS_BY_CODE = {error_class.code: error_class for error_class in Error.__subclasses__()}


def create_error(
    code: str,
    message: bytes,
    is_retryable: bool,
    client_id: bytes,
    sequence: int,
    version: int,
    conflict_begin: bytes,
    conflict_end: bytes,
    owner: tuple[int, bytes, bytes, bool] | None,
) -> Error:
    """Converts the fields of a C++ error. Called by the extension module."""
    error = _CLASS_BY_CODE.get(code, Error)(message.decode(errors="backslashreplace"))
    error.code = code
    error.is_retryable = is_retryable
    error.client_id = client_id
    error.sequence = sequence
    error.version = version or None
    error.conflict_range = (conflict_begin, conflict_end) if conflict_end else None
    if owner and isinstance(error, (SessionOwnedError, NotOwnerError)):
        error.owner = LeaseRecord(*owner)
    return error
