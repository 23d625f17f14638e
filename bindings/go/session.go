package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"runtime"
)

// A Session is one generation of a client ID. Its commits fail with ErrSessionFenced once a newer one has been opened.
//
// With CacheRanges, concurrent calls of Run execute in call order. Each function starts when the previous one's commit
// has been submitted, and sees its writes.
type Session struct {
	source
	ClientID   []byte
	Generation uint64
}

func convertSession(native C.tillerkv_session) *Session {
	operations := source{newHandle(native.handle), bool(native.has_cache_ranges)}
	return &Session{operations, copyBytes(native.client_id), uint64(native.generation)}
}

// SessionOptions are the options of OpenSession and OpenSessions.
type SessionOptions struct {
	// The rows to keep in memory. Anyone may write to them.
	CacheRanges []KeyRange
	// The number of commits that a cached session may have pending. Default: 16.
	PipelineDepth uint32
	// Claims the client ID for this lease. That fails with ErrSessionOwned if another live lease owns the ID.
	Lease *OwnerLease
	// The claim also succeeds if the live lease with this ID is the owner.
	ExpectedOwner uint64
}

// A SessionRequest is one session of OpenSessions.
type SessionRequest struct {
	ClientID    []byte
	CacheRanges []KeyRange // In addition to those of the SessionOptions.
}

func (options SessionOptions) exportOptions(ctx context.Context) C.tillerkv_session_options {
	native := C.tillerkv_session_options{
		pipeline_depth: C.uint64_t(getOrDefault(options.PipelineDepth, C.TILLERKV_DEFAULT_PIPELINE_DEPTH)),
		expected_owner: C.uint64_t(options.ExpectedOwner),
		timeout:        getTimeout(ctx),
	}
	if options.Lease != nil {
		native.lease = options.Lease.id
	}
	return native
}

func (options SessionOptions) exportRequest(memory *arena, request SessionRequest) C.tillerkv_session_request {
	ranges := append(append([]KeyRange{}, options.CacheRanges...), request.CacheRanges...)
	bounds, firstBound := allocateArray[C.tillerkv_bytes](memory, 2*len(ranges))
	for index, keys := range ranges {
		bounds[2*index], bounds[2*index+1] = memory.exportBytes(keys.Begin), memory.exportBytes(keys.End)
	}
	clientID := memory.exportBytes(request.ClientID)
	return C.tillerkv_session_request{client_id: clientID, cache_bounds: firstBound, cache_range_count: C.size_t(len(ranges))}
}

// OpenSession fences the older sessions of clientID. If it fails with ErrUnknownOutcome, or because ctx has ended, it
// may have done so.
func (db *Database) OpenSession(ctx context.Context, clientID []byte, options *SessionOptions) (*Session, error) {
	given := getOptions(options)
	defer runtime.KeepAlive(given.Lease)
	convert := func(native result) *Session { return convertSession(*(*C.tillerkv_session)(native.elements)) }
	return callNative(ctx, db.handle, convert, func() future {
		var memory arena
		defer memory.freeBlocks()
		request := given.exportRequest(&memory, SessionRequest{ClientID: clientID})
		return C.tillerkv_open_session(db.id, request, given.exportOptions(ctx))
	})
}

// A SessionResult has either Session or Err.
type SessionResult struct {
	ClientID []byte
	Session  *Session
	Err      error
}

// OpenSessions opens many sessions with the capacity that commits leave, and yields a result for each, as they finish.
// The deadline of ctx bounds all of them. Closing the stream stops the opening, and closes the sessions not yet read.
func (db *Database) OpenSessions(ctx context.Context, requests []SessionRequest, options *SessionOptions) (*Stream[SessionResult], error) {
	if ctx.Err() != nil {
		return nil, newContextError(ctx, false)
	}
	given := getOptions(options)
	defer runtime.KeepAlive(given.Lease)
	var memory arena
	defer memory.freeBlocks()
	exported := exportSlice(&memory, requests, func(request SessionRequest) C.tillerkv_session_request {
		return given.exportRequest(&memory, request)
	})
	operation := C.tillerkv_open_sessions(db.id, exported, C.size_t(len(requests)), given.exportOptions(ctx))
	return newStream(operation, db.handle, convertEach(func(session C.tillerkv_session) SessionResult {
		if session.error != nil {
			return SessionResult{ClientID: copyBytes(session.client_id), Err: convertError(session.error)}
		}
		return SessionResult{ClientID: copyBytes(session.client_id), Session: convertSession(session)}
	}))
}

// An EventKind says what happened to a session.
type EventKind uint32

const (
	// EventFenced means that the session can commit nothing more.
	EventFenced EventKind = C.TILLERKV_EVENT_FENCED
	// EventWritten means that another client may have written to the session's cached ranges.
	EventWritten EventKind = C.TILLERKV_EVENT_WRITTEN
)

// A SessionEvent has its own pointer to the session. Identify that by its ClientID and Generation.
type SessionEvent struct {
	Session *Session
	Kind    EventKind
}

// ReadSessionEvents yields the events of all open sessions. Unread events of one kind and session coalesce.
func (db *Database) ReadSessionEvents() (*Stream[SessionEvent], error) {
	return newStream(C.tillerkv_read_session_events(db.id), db.handle, convertEach(func(session C.tillerkv_session) SessionEvent {
		return SessionEvent{convertSession(session), EventKind(session.event_kind)}
	}))
}

// GetLastCommittedSequence returns the highest sequence that was committed before the session opened, or by it since.
func (s *Session) GetLastCommittedSequence() uint64 {
	defer runtime.KeepAlive(s)
	return uint64(C.tillerkv_get_last_committed_sequence(s.id))
}

// GetCachedSnapshot returns the cached rows, which may miss the newest commits of other clients. It waits only while
// the cache is behind, by default for at most 1 s.
func (s *Session) GetCachedSnapshot(ctx context.Context) (*CachedSnapshot, error) {
	return callNative(ctx, s.handle, getCachedSnapshot, func() future {
		return C.tillerkv_get_cached_snapshot(s.id, getTimeout(ctx))
	})
}

func getCachedSnapshot(native result) *CachedSnapshot {
	rows := rowReader{handle: getHandle(native)}
	return &CachedSnapshot{rows, rows.getVersion()}
}

// WaitUntilFenced returns nil once a newer session has been opened. ErrTimeout does not prove that there is none.
func (s *Session) WaitUntilFenced(ctx context.Context) error {
	return callWithoutResult(ctx, s.handle, func() future { return C.tillerkv_wait_until_fenced(s.id, getTimeout(ctx)) })
}

// Close refuses further calls, waits for the earlier ones, frees the cache, and releases the client ID from its lease.
// Garbage collection of a session also ends it, but leaves the client ID with its lease.
func (s *Session) Close() error { return s.CloseContext(context.Background()) }

// CloseContext is like Close. If ctx ends first, the closing continues in the background.
func (s *Session) CloseContext(ctx context.Context) error {
	defer runtime.KeepAlive(s)
	_, err := awaitResult(ctx, expiresByItself, C.tillerkv_close_session(s.id, getTimeout(ctx)), getNumber)
	return err
}
