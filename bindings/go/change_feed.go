package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"math"
	"time"
	"unsafe"
)

// A MutationType names the method that made a Mutation.
type MutationType uint32

const (
	MutationSet        MutationType = C.TILLERKV_MUTATION_SET
	MutationClear      MutationType = C.TILLERKV_MUTATION_CLEAR
	MutationClearRange MutationType = C.TILLERKV_MUTATION_CLEAR_RANGE
	MutationAdd        MutationType = C.TILLERKV_MUTATION_ADD
	MutationSetMax     MutationType = C.TILLERKV_MUTATION_SET_MAX
	MutationSetMin     MutationType = C.TILLERKV_MUTATION_SET_MIN
	// MutationImport replaced the rows in [Key, End). The feed lacks them: read that range at the change's version.
	MutationImport MutationType = C.TILLERKV_MUTATION_IMPORT
)

// A Mutation is one write of a commit.
type Mutation struct {
	Type  MutationType
	Key   []byte
	Value []byte // Of MutationSet.
	End   []byte // Of MutationClearRange and MutationImport.
	Delta int64  // The operand of MutationAdd, MutationSetMax and MutationSetMin.
}

// A Change is one commit, clipped to the range of its feed.
type Change struct {
	Version              uint64
	CommitTime           time.Time
	ClientID, Annotation []byte
	Mutations            []Mutation
}

// A ChangeBatch has no Changes if only Version has advanced.
type ChangeBatch struct {
	Changes []Change
	// The cursor: the feed has now yielded every change through this version. Pass it as afterVersion to resume.
	Version uint64
}

// A ChangeFeed yields each commit that wrote in a range, once and in version order.
type ChangeFeed struct{ batches *Stream[ChangeBatch] }

// ReadChanges returns the feed of the commits after afterVersion. With a snapshot at that version, they reproduce keys.
func (db *Database) ReadChanges(keys KeyRange, afterVersion uint64) (*ChangeFeed, error) {
	return db.ReadChangesUntil(keys, afterVersion, math.MaxUint64)
}

// ReadChangesUntil is like ReadChanges, and ends after untilVersion.
func (db *Database) ReadChangesUntil(keys KeyRange, afterVersion, untilVersion uint64) (*ChangeFeed, error) {
	begin, end := viewBytes(keys.Begin), viewBytes(keys.End)
	operation := C.tillerkv_read_changes(db.id, begin, end, C.uint64_t(afterVersion), C.uint64_t(untilVersion))
	batches, err := newStream(operation, db.handle, convertEach(convertChangeBatch))
	if err != nil {
		return nil, err
	}
	return &ChangeFeed{batches}, nil
}

// ReadBatch waits until the cursor advances. After the last batch, the error is io.EOF. It is ErrTransactionTooOld if
// the log no longer holds the commits after the cursor. The end of ctx loses no change.
func (f *ChangeFeed) ReadBatch(ctx context.Context) (ChangeBatch, error) {
	batches, err := f.batches.ReadBatch(ctx)
	if err != nil {
		return ChangeBatch{}, err
	}
	return batches[0], nil
}

// Close ends the feed, also for a ReadBatch that is waiting.
func (f *ChangeFeed) Close() { f.batches.Close() }

func convertChangeBatch(batch C.tillerkv_change_batch) ChangeBatch {
	var pool bytePool
	convertMutation := func(native C.tillerkv_mutation) Mutation {
		key, value, end := pool.copyBytes(native.key), pool.copyBytes(native.value), pool.copyBytes(native.end)
		return Mutation{MutationType(native._type), key, value, end, int64(native.delta)}
	}
	convertChange := func(native C.tillerkv_change) Change {
		return Change{
			uint64(native.version), time.UnixMilli(int64(native.commit_time_ms)),
			pool.copyBytes(native.client_id), pool.copyBytes(native.annotation),
			convertSlice(unsafe.Slice(native.mutations, native.mutation_count), convertMutation),
		}
	}
	return ChangeBatch{convertSlice(unsafe.Slice(batch.changes, batch.change_count), convertChange), uint64(batch.version)}
}
