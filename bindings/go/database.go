package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"runtime"
	"time"
)

// ConnectOptions are the options of Connect.
type ConnectOptions struct {
	// Default: the cluster of the first node that answers.
	ClusterID string
	// Holds ca.crt, tls.crt and tls.key. Default: the directory that TILLERKV_TLS_DIR names, or else plaintext.
	TLSDirectory string
	// The limit for the cached rows of all sessions. Default: 1 GiB, or a quarter of the memory if that is less.
	CacheMemoryBytes uint64
}

// A Database is a client with its own thread. Keep it for the life of the process.
type Database struct{ source }

// Connect starts a client for "host:port,host:port,...", without waiting for a connection. One live node is enough.
func Connect(addresses string, options *ConnectOptions) (*Database, error) {
	if err := startNotifier(); err != nil {
		return nil, &Error{Code: ErrIO, Message: err.Error()}
	}
	given := getOptions(options)
	native := C.tillerkv_connect_options{
		cluster_id:         viewBytes([]byte(given.ClusterID)),
		tls_directory:      viewBytes([]byte(given.TLSDirectory)),
		cache_memory_bytes: C.uint64_t(given.CacheMemoryBytes),
	}
	return takeResult(C.tillerkv_connect(viewBytes([]byte(addresses)), native), nil, func(native result) *Database {
		return &Database{source{handle: getHandle(native)}}
	})
}

// SnapshotOptions are the options of Snapshot and SnapshotAt.
type SnapshotOptions struct {
	// Reads at the newest version that the node knows, with no leader.
	AllowStale bool
	// Bounds the call, and each read of the snapshot. Default: 30 s.
	Timeout time.Duration
}

// Snapshot by default includes every commit that was acknowledged before the call.
func (db *Database) Snapshot(ctx context.Context, options *SnapshotOptions) (*Snapshot, error) {
	return db.openSnapshot(ctx, nil, getOptions(options))
}

// SnapshotAt reads at version, with no leader.
func (db *Database) SnapshotAt(ctx context.Context, version uint64, options *SnapshotOptions) (*Snapshot, error) {
	return db.openSnapshot(ctx, (*C.uint64_t)(&version), getOptions(options))
}

func (db *Database) openSnapshot(ctx context.Context, version *C.uint64_t, options SnapshotOptions) (*Snapshot, error) {
	defer runtime.KeepAlive(db)
	operation := C.tillerkv_open_snapshot(db.id, version, C.bool(options.AllowStale), C.tillerkv_timeout(options.Timeout))
	return awaitResult(ctx, needsCancellation, operation, func(native result) *Snapshot {
		rows := rowReader{handle: getHandle(native)}
		return &Snapshot{Reader{rows}, rows.getVersion()}
	})
}

// A CommitID identifies a commit, which the cluster decides once.
type CommitID struct {
	ClientID []byte
	Sequence uint64
}

func (id CommitID) createView() C.tillerkv_commit_id {
	return C.tillerkv_commit_id{client_id: viewBytes(id.ClientID), sequence: C.uint64_t(id.Sequence)}
}

func convertCommitID(native C.tillerkv_commit_id) *CommitID {
	if native.sequence == 0 {
		return nil
	}
	return &CommitID{copyBytes(native.client_id), uint64(native.sequence)}
}

// An Outcome is the final result of a commit.
type Outcome struct {
	IsCommitted bool
	Version     uint64 // 0 unless IsCommitted.
}

// GetOutcome aborts the sequence if it is undecided.
func (db *Database) GetOutcome(ctx context.Context, id CommitID) (Outcome, error) {
	version, err := callNative(ctx, db.handle, getNumber, func() future {
		return C.tillerkv_get_outcome(db.id, id.createView(), getTimeout(ctx))
	})
	return Outcome{version != 0, version}, err
}

// AcknowledgeOutcomes discards the outcomes of the client ID through the sequence.
func (db *Database) AcknowledgeOutcomes(ctx context.Context, id CommitID) error {
	return callWithoutResult(ctx, db.handle, func() future {
		return C.tillerkv_acknowledge_outcomes(db.id, id.createView(), getTimeout(ctx))
	})
}

// DeleteClient fences the session of clientID, discards its outcomes, and removes the ID from the system rows.
// Once it has started, only the deadline of ctx ends the call.
func (db *Database) DeleteClient(ctx context.Context, clientID []byte) error {
	return callWithoutResult(ctx, db.handle, func() future {
		return C.tillerkv_delete_client(db.id, viewBytes(clientID), getTimeout(ctx))
	})
}

// Statistics are totals since Connect.
type Statistics struct {
	CommitAttemptCount, CommitCount, AbortCount, UnknownOutcomeCount, ResendCount, ConnectionCount uint64
}

// GetStatistics also works after Close.
func (db *Database) GetStatistics() Statistics {
	statistics, _ := takeResult(C.tillerkv_get_statistics(db.id), db.handle, func(native result) Statistics {
		return *(*Statistics)(native.elements)
	})
	return statistics
}

// Close refuses further calls of Run and Commit, and waits for the earlier ones within their timeouts. It then closes
// the sessions and owner leases, and ends all other calls with ErrClosed.
func (db *Database) Close() error { return db.CloseContext(context.Background()) }

// CloseContext is like Close, but stops waiting when ctx ends. A pending commit then fails with ErrUnknownOutcome.
func (db *Database) CloseContext(ctx context.Context) error {
	_, err := awaitResult(ctx, needsCancellation, C.tillerkv_finish_calls(db.id, C.TILLERKV_DEFAULT_TIMEOUT), getNumber)
	if closeError := db.checkError(C.tillerkv_close_database(db.id, -1)); closeError != nil {
		return closeError
	}
	return err
}
