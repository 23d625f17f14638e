package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"log"
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

// A Transaction buffers writes until its commit, and its reads see them. After a call with an invalid argument, the
// commit fails with the same error, so the results of the writes may be ignored. A write after the start of
// the commit fails alone, and is logged.
type Transaction struct {
	Reader
	hasStartedCommit atomic.Bool
}

func newTransaction(owned *handle) *Transaction {
	return &Transaction{Reader: Reader{rowReader{handle: owned}}}
}

// checkWrite logs an error that comes too late for the commit to repeat it.
func (tx *Transaction) checkWrite(nativeError *C.tillerkv_error) error {
	err := tx.checkError(nativeError)
	if err != nil && tx.hasStartedCommit.Load() {
		log.Printf("tillerkv: a write came after the commit had started, and is not part of it:\n%s", debug.Stack())
	}
	return err
}

// WithoutConflicts returns a view whose reads cause no conflict: the transaction commits even if they are outdated.
func (tx *Transaction) WithoutConflicts() *Reader { return &Reader{rowReader{tx.handle, true}} }

// Set stores an empty value if value is nil.
func (tx *Transaction) Set(key, value []byte) error {
	return tx.checkWrite(C.tillerkv_set(tx.beginCall(), viewBytes(key), viewBytes(value)))
}

// Clear removes a row.
func (tx *Transaction) Clear(key []byte) error {
	return tx.checkWrite(C.tillerkv_clear(tx.beginCall(), viewBytes(key)))
}

// ClearRange removes the rows of a range.
func (tx *Transaction) ClearRange(keys KeyRange) error {
	return tx.checkWrite(C.tillerkv_clear_range(tx.beginCall(), viewBytes(keys.Begin), viewBytes(keys.End)))
}

// Add adds to a little-endian int64 without reading it. An absent key is 0, and overflow wraps.
func (tx *Transaction) Add(key []byte, delta int64) error {
	return tx.checkWrite(C.tillerkv_add(tx.beginCall(), viewBytes(key), C.int64_t(delta)))
}

// SetMax raises the integer of Add to value without reading it. An absent key takes value.
func (tx *Transaction) SetMax(key []byte, value int64) error {
	return tx.checkWrite(C.tillerkv_set_max(tx.beginCall(), viewBytes(key), C.int64_t(value)))
}

// SetMin lowers the integer of Add to value without reading it. An absent key takes value.
func (tx *Transaction) SetMin(key []byte, value int64) error {
	return tx.checkWrite(C.tillerkv_set_min(tx.beginCall(), viewBytes(key), C.int64_t(value)))
}

// SetVersionstampedKey sets key with its 8 bytes at offset replaced by the big-endian commit version.
func (tx *Transaction) SetVersionstampedKey(key []byte, offset uint32, value []byte) error {
	return tx.checkWrite(C.tillerkv_set_versionstamped_key(tx.beginCall(), viewBytes(key), C.uint32_t(offset), viewBytes(value)))
}

// AppendRow sets a key under prefix that sorts in commit order. Appends never conflict with each other.
func (tx *Transaction) AppendRow(prefix, value []byte) error {
	return tx.checkWrite(C.tillerkv_append_row(tx.beginCall(), viewBytes(prefix), viewBytes(value)))
}

// SetAnnotation logs up to 256 bytes with the commit's writes. The last call counts.
func (tx *Transaction) SetAnnotation(annotation []byte) error {
	return tx.checkWrite(C.tillerkv_set_annotation(tx.beginCall(), viewBytes(annotation)))
}

// AddReadConflictRange makes the transaction conflict as if it had read keys at its snapshot.
func (tx *Transaction) AddReadConflictRange(keys KeyRange) error {
	return tx.checkWrite(C.tillerkv_add_read_conflict_range(tx.beginCall(), viewBytes(keys.Begin), viewBytes(keys.End)))
}

// Commit returns the commit version. After ErrUnknownOutcome, another call resends the same commit.
// Once a commit has started, only the deadline of ctx ends the call, and its cancellation does not.
func (tx *Transaction) Commit(ctx context.Context) (uint64, error) { return tx.startCommit(ctx, nil) }

// CommitAs is like Commit, under the caller's own ID. The outcome is stored until AcknowledgeOutcomes.
func (tx *Transaction) CommitAs(ctx context.Context, id CommitID) (uint64, error) {
	var memory arena
	defer memory.freeBlocks()
	native := C.tillerkv_commit_id{client_id: memory.exportBytes(id.ClientID), sequence: C.uint64_t(id.Sequence)}
	return tx.startCommit(ctx, &native)
}

func (tx *Transaction) startCommit(ctx context.Context, id *C.tillerkv_commit_id) (uint64, error) {
	// A context error says that no copy of the commit can take effect, which is unknown under the caller's own ID.
	if ctx.Err() != nil && id == nil && !tx.hasStartedCommit.Load() {
		return 0, newContextError(ctx, true)
	}
	tx.hasStartedCommit.Store(true)
	defer runtime.KeepAlive(tx)
	return awaitResult(ctx, expiresByItself, C.tillerkv_commit(tx.id, id, getTimeout(ctx)), getNumber)
}

// GetSnapshotVersion returns 0 until a read has chosen the snapshot.
func (tx *Transaction) GetSnapshotVersion() uint64 { return tx.getVersion() }

// GetCommitID returns nil before the commit, after Close, and for a read-only transaction.
func (tx *Transaction) GetCommitID() *CommitID {
	id, _ := takeResult(C.tillerkv_get_commit_id(tx.id), tx.handle, func(native result) *CommitID {
		return convertCommitID(*(*C.tillerkv_commit_id)(native.elements))
	})
	return id
}

// Close frees a transaction from Begin, and discards its writes unless a commit has started.
func (tx *Transaction) Close() { tx.releaseObject() }
