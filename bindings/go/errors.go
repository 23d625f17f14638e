package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import "context"

// An ErrorCode classifies an Error. Test for one with errors.Is(err, tillerkv.ErrUnknownOutcome).
type ErrorCode uint32

// The codes are described in docs/client.md.
const (
	ErrConflict          ErrorCode = C.TILLERKV_CONFLICT
	ErrTransactionTooOld ErrorCode = C.TILLERKV_TRANSACTION_TOO_OLD
	ErrAborted           ErrorCode = C.TILLERKV_ABORTED
	ErrFutureVersion     ErrorCode = C.TILLERKV_FUTURE_VERSION
	ErrRangeLost         ErrorCode = C.TILLERKV_RANGE_LOST
	ErrRangeReserved     ErrorCode = C.TILLERKV_RANGE_RESERVED
	ErrNoLeader          ErrorCode = C.TILLERKV_NO_LEADER
	ErrOverloaded        ErrorCode = C.TILLERKV_OVERLOADED
	ErrOutOfSpace        ErrorCode = C.TILLERKV_OUT_OF_SPACE
	ErrUnavailable       ErrorCode = C.TILLERKV_UNAVAILABLE
	ErrTimeout           ErrorCode = C.TILLERKV_TIMEOUT
	ErrUnknownOutcome    ErrorCode = C.TILLERKV_UNKNOWN_OUTCOME
	ErrOutcomeDiscarded  ErrorCode = C.TILLERKV_OUTCOME_DISCARDED
	ErrSequenceReused    ErrorCode = C.TILLERKV_SEQUENCE_REUSED
	ErrSessionFenced     ErrorCode = C.TILLERKV_SESSION_FENCED
	ErrSessionOwned      ErrorCode = C.TILLERKV_SESSION_OWNED
	ErrLeaseEnded        ErrorCode = C.TILLERKV_LEASE_ENDED
	ErrNotOwner          ErrorCode = C.TILLERKV_NOT_OWNER
	ErrInvalidArgument   ErrorCode = C.TILLERKV_INVALID_ARGUMENT
	ErrTooLarge          ErrorCode = C.TILLERKV_TOO_LARGE
	ErrPermissionDenied  ErrorCode = C.TILLERKV_PERMISSION_DENIED
	ErrWrongCluster      ErrorCode = C.TILLERKV_WRONG_CLUSTER
	ErrProtocol          ErrorCode = C.TILLERKV_PROTOCOL_ERROR
	ErrClosed            ErrorCode = C.TILLERKV_CLOSED
	ErrIO                ErrorCode = C.TILLERKV_IO_ERROR
	ErrCorruption        ErrorCode = C.TILLERKV_CORRUPTION
	ErrWrongShard        ErrorCode = C.TILLERKV_WRONG_SHARD
	ErrApplication       ErrorCode = C.TILLERKV_APPLICATION_ERROR
	ErrCancelled         ErrorCode = C.TILLERKV_CANCELLED
)

// Error returns a name such as "unknown_outcome".
func (code ErrorCode) Error() string {
	return string(sliceBytes(C.tillerkv_get_error_name(C.uint32_t(code))))
}

// Error is the type of every error of the client.
//
// It also matches context.Canceled or context.DeadlineExceeded if its context has ended the call. ErrUnknownOutcome
// never matches them, so that a caller does not mistake a pending commit for one that has no effect.
type Error struct {
	Code    ErrorCode
	Message string
	// True only if the transaction has not taken effect, and will not without another commit.
	IsRetryable bool
	// Set for ErrUnknownOutcome and ErrSequenceReused.
	CommitID *CommitID
	// Of the commit that won a conflict, or that first used the sequence.
	Version uint64
	// The read that a conflict has overwritten.
	ConflictRange *KeyRange
	// Set for ErrSessionOwned, and for ErrNotOwner if the actor has a host.
	Owner *LeaseRecord

	contextError error
}

func (e *Error) Error() string { return "tillerkv: " + e.Code.Error() + ": " + e.Message }

// Is supports errors.Is with an ErrorCode.
func (e *Error) Is(target error) bool { return target == e.Code }

// Unwrap returns the error of the context that ended the call, or nil.
func (e *Error) Unwrap() error { return e.contextError }

func convertError(native *C.tillerkv_error) *Error {
	converted := &Error{
		Code:        ErrorCode(native.code),
		Message:     C.GoString(native.message),
		IsRetryable: bool(native.is_retryable),
		CommitID:    convertCommitID(native.commit_id),
		Version:     uint64(native.version),
	}
	if converted.Code == ErrConflict {
		converted.ConflictRange = &KeyRange{copyBytes(native.conflict_begin), copyBytes(native.conflict_end)}
	}
	if owner := convertLeaseRecord(native.owner); owner.ID != 0 {
		converted.Owner = &owner
	}
	return converted
}

// newContextError returns the error of a call that did not start because ctx had ended.
func newContextError(ctx context.Context, isRetryable bool) *Error {
	return (&Error{Code: ErrCancelled, Message: "the call was cancelled", IsRetryable: isRetryable}).attachContext(ctx)
}

func (e *Error) attachContext(ctx context.Context) *Error {
	if !e.IsRetryable && e.Code != ErrCancelled && e.Code != ErrTimeout {
		return e
	}
	// The client's timer may expire before that of ctx.
	if e.contextError = ctx.Err(); e.contextError == nil && getTimeout(ctx) < 0 {
		e.contextError = context.DeadlineExceeded
	}
	if e.Code == ErrCancelled && e.contextError == context.DeadlineExceeded {
		e.Code, e.Message = ErrTimeout, "the deadline of the context has passed"
	}
	return e
}
