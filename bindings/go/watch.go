package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"runtime"
)

// A Watch runs until its rows change, or until it is cancelled or garbage-collected. It outlives its Reader.
// Run cancels the watches of the attempts that it discards.
type Watch struct {
	operation future
	done      <-chan struct{}
}

// Watch reads key, and watches for a value that differs from the one that this reader sees. If a transaction has
// already written, the watch starts after its commit.
func (r *Reader) Watch(key []byte) *Watch {
	defer runtime.KeepAlive(r.handle)
	return newWatch(C.tillerkv_watch(r.id, viewBytes(key), C.TILLERKV_DEFAULT_TIMEOUT))
}

// WatchRange is like Watch, for the rows of a range.
func (r *Reader) WatchRange(keys KeyRange) *Watch {
	defer runtime.KeepAlive(r.handle)
	return newWatch(C.tillerkv_watch_range(r.id, viewBytes(keys.Begin), viewBytes(keys.End), C.TILLERKV_DEFAULT_TIMEOUT))
}

func newWatch(operation future) *Watch {
	watch := &Watch{operation, requestNotification(operation)}
	runtime.SetFinalizer(watch, func(collected *Watch) { C.tillerkv_free_future(collected.operation) })
	return watch
}

// Wait returns a version at which the rows differ. The end of ctx ends only this call, and not the watch.
// Call it after Run has returned.
func (w *Watch) Wait(ctx context.Context) (uint64, error) {
	defer runtime.KeepAlive(w)
	select {
	case <-w.done:
	case <-ctx.Done():
	}
	native := C.tillerkv_get_result(w.operation)
	if native == nil {
		return 0, newContextError(ctx, false)
	}
	if native.error != nil {
		return 0, convertError(native.error)
	}
	return getNumber(native), nil
}

// Cancel makes Wait fail with ErrCancelled, unless the watch has already ended.
func (w *Watch) Cancel() {
	C.tillerkv_cancel_future(w.operation)
	runtime.KeepAlive(w)
}
