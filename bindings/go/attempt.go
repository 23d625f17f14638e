package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import "sync/atomic"

const lateCallReason = "the transaction was used after the function of Run had returned: wait for every goroutine"

// An attemptState detects the goroutines that outlive one call of the function of Run.
type attemptState struct {
	hasFunctionSucceeded atomic.Bool
	// Shared by the attempts of a run, none of which commits once it is set.
	hasLateCall *atomic.Bool
}

// invalidateTransaction makes the commit fail, unless it has started.
func (h *handle) invalidateTransaction(reason string) {
	C.tillerkv_invalidate_transaction(h.id, viewBytes([]byte(reason)))
}

// beginCall precedes each read and write, and returns the ID for it.
func (h *handle) beginCall() C.tillerkv_handle {
	if h.attempt != nil && h.attempt.hasFunctionSucceeded.Load() {
		h.attempt.hasLateCall.Store(true)
		h.invalidateTransaction(lateCallReason)
	}
	return h.id
}

func (h *handle) recordFunctionSuccess() {
	h.attempt.hasFunctionSucceeded.Store(true)
	if h.attempt.hasLateCall.Load() {
		h.invalidateTransaction(lateCallReason)
	}
}
