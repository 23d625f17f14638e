package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"runtime"
	"unsafe"
)

// A KeyRange holds the keys in [Begin, End).
type KeyRange struct{ Begin, End []byte }

// GetPrefixRange returns the range of the keys that start with prefix.
func GetPrefixRange(prefix []byte) KeyRange {
	end, _ := takeResult(C.tillerkv_get_prefix_end(viewBytes(prefix)), nil, getBytes)
	return KeyRange{append([]byte{}, prefix...), end}
}

// RangeOptions are the options of GetRange.
type RangeOptions struct {
	Limit   uint32 // Default: all rows.
	Reverse bool
}

// A RangeRead is one range of Read.
type RangeRead struct {
	KeyRange
	RangeOptions
}

func (read RangeRead) exportRange(exportBytes func([]byte) C.tillerkv_bytes) C.tillerkv_range {
	return C.tillerkv_range{
		begin: exportBytes(read.Begin), end: exportBytes(read.End),
		limit: C.uint32_t(read.Limit), is_reverse: C.bool(read.Reverse),
	}
}

// A Row is a key with its value.
type Row struct{ Key, Value []byte }

func convertRows(rows []C.tillerkv_row) []Row {
	var pool bytePool
	converted := make([]Row, len(rows))
	for index, row := range rows {
		converted[index] = Row{pool.copyBytes(row.key), pool.copyBytes(row.value)}
	}
	return converted
}

func getRows(native result) []Row { return convertRows(getElements[C.tillerkv_row](native)) }

// A ReadResult has one element for each requested key and range.
type ReadResult struct {
	Values [][]byte
	Ranges [][]Row
}

// A rowReader has the reads that Reader and CachedSnapshot share.
type rowReader struct {
	*handle
	isSnapshot C.bool
}

func awaitRead[T any](ctx context.Context, reader *handle, convert func(result) T, start func() future) (T, error) {
	defer runtime.KeepAlive(reader)
	reader.beginCall()
	if ctx.Err() != nil {
		reader.invalidateTransaction("a read was cancelled")
		var zero T
		return zero, newContextError(ctx, false)
	}
	return awaitResult(ctx, needsCancellation, start(), convert)
}

func (r *rowReader) getVersion() uint64 {
	defer runtime.KeepAlive(r.handle)
	return uint64(C.tillerkv_get_read_version(r.id))
}

// Get returns nil for an absent key. An empty value is not nil.
func (r *rowReader) Get(ctx context.Context, key []byte) ([]byte, error) {
	return awaitRead(ctx, r.handle, getBytes, func() future { return C.tillerkv_get(r.id, viewBytes(key), r.isSnapshot) })
}

// GetMany returns the result of Get for each key, in one round trip.
func (r *rowReader) GetMany(ctx context.Context, keys [][]byte) ([][]byte, error) {
	read, err := r.Read(ctx, keys, nil)
	return read.Values, err
}

// GetRange returns rows in key order.
func (r *rowReader) GetRange(ctx context.Context, keys KeyRange, options *RangeOptions) ([]Row, error) {
	return awaitRead(ctx, r.handle, getRows, func() future {
		return C.tillerkv_get_range(r.id, RangeRead{keys, getOptions(options)}.exportRange(viewBytes), r.isSnapshot)
	})
}

// Read reads several keys and ranges in one round trip.
func (r *rowReader) Read(ctx context.Context, keys [][]byte, ranges []RangeRead) (ReadResult, error) {
	convert := func(native result) ReadResult {
		read := (*C.tillerkv_read_result)(native.elements)
		return ReadResult{
			convertSlice(unsafe.Slice(read.values, len(keys)), new(bytePool).copyBytes),
			convertSlice(unsafe.Slice(read.ranges, len(ranges)), func(rows C.tillerkv_rows) []Row {
				return convertRows(unsafe.Slice(rows.rows, rows.row_count))
			}),
		}
	}
	return awaitRead(ctx, r.handle, convert, func() future {
		var memory arena
		defer memory.freeBlocks()
		exportRange := func(read RangeRead) C.tillerkv_range { return read.exportRange(memory.exportBytes) }
		nativeKeys, nativeRanges := exportSlice(&memory, keys, memory.exportBytes), exportSlice(&memory, ranges, exportRange)
		return C.tillerkv_read(r.id, nativeKeys, C.size_t(len(keys)), nativeRanges, C.size_t(len(ranges)), r.isSnapshot)
	})
}

// A Reader has the reads that transactions and snapshots share. A read whose context ends makes its transaction fail.
type Reader struct{ rowReader }

// A Snapshot is the state at one version, which stays readable until Close.
type Snapshot struct {
	Reader
	Version uint64
}

// Close lets the servers discard the version.
func (s *Snapshot) Close() { s.releaseObject() }

// A CachedSnapshot holds the rows of a session's cached ranges, and reads them without waiting.
type CachedSnapshot struct {
	rowReader
	// The rows include every commit through this version, and beyond it only those of the session.
	Version uint64
}

// Close frees the rows.
func (s *CachedSnapshot) Close() { s.releaseObject() }

// A RangeIterator reads a range in bounded memory:
//
//	rows := tx.IterateRange(keys, nil)
//	defer rows.Close()
//	for rows.Next(ctx) {
//		handleRow(rows.Row())
//	}
//	return rows.Err()
type RangeIterator struct {
	reader, pages *handle
	row           Row
	unreadRows    []Row
	err           error
}

// IterateOptions are the options of IterateRange.
type IterateOptions struct{ Reverse bool }

// IterateRange returns an iterator, whose rows may lack the writes that follow this call.
func (r *Reader) IterateRange(keys KeyRange, options *IterateOptions) *RangeIterator {
	isReverse := C.bool(getOptions(options).Reverse)
	operation := C.tillerkv_iterate_range(r.id, viewBytes(keys.Begin), viewBytes(keys.End), isReverse, r.isSnapshot)
	pages, err := takeResult(operation, r.handle, getHandle)
	return &RangeIterator{reader: r.handle, pages: pages, err: err}
}

// Next advances to the next row. It returns false at the end of the range, and after an error.
func (it *RangeIterator) Next(ctx context.Context) bool {
	if len(it.unreadRows) == 0 && it.err == nil {
		it.unreadRows, it.err = awaitRead(ctx, it.reader, getRows, func() future { return C.tillerkv_read_page(it.pages.id) })
	}
	if len(it.unreadRows) == 0 {
		return false
	}
	it.row, it.unreadRows = it.unreadRows[0], it.unreadRows[1:]
	return true
}

// Row returns the row that Next has advanced to.
func (it *RangeIterator) Row() Row { return it.row }

// Err returns the error that has ended the iteration, or nil.
func (it *RangeIterator) Err() error { return it.err }

// Close frees the rows that were read ahead.
func (it *RangeIterator) Close() {
	if it.unreadRows = nil; it.pages != nil {
		it.pages.releaseObject()
	}
}
