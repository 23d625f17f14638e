package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"io"
	"sync/atomic"
)

// A Stream yields elements that arrive over time.
type Stream[T any] struct {
	*handle
	convertBatch func(result) []T
	isClosed     atomic.Bool
}

func newStream[T any](operation future, owner *handle, convertBatch func(result) []T) (*Stream[T], error) {
	return takeResult(operation, owner, func(native result) *Stream[T] {
		return &Stream[T]{handle: getHandle(native), convertBatch: convertBatch}
	})
}

// ReadBatch waits for an element, and returns it with those that are ready behind it. At the end of the stream, the
// error is io.EOF. The end of ctx loses no element.
func (s *Stream[T]) ReadBatch(ctx context.Context) ([]T, error) {
	batch, err := callNative(ctx, s.handle, s.convertBatch, func() future {
		return C.tillerkv_read_batch(s.id, getTimeout(ctx))
	})
	if len(batch) == 0 && (err == nil || s.isClosed.Load()) {
		return nil, io.EOF
	}
	return batch, err
}

// Close ends the stream, also for a ReadBatch that is waiting.
func (s *Stream[T]) Close() {
	s.isClosed.Store(true)
	s.releaseObject()
}
