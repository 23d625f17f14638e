package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A source has the operations that Database and Session share.
type source struct {
	*handle
	isCached bool
}

// BeginOptions are the options of Begin.
type BeginOptions struct {
	// Saves a round trip. Reads may then miss acknowledged commits, and are provisional until the commit succeeds.
	AllowStale bool
	// Bounds each read, and a commit whose context has no deadline. Default: 30 s.
	Timeout time.Duration
}

// Begin returns a transaction for one attempt. Close it afterwards.
func (s *source) Begin(options *BeginOptions) *Transaction {
	given := getOptions(options)
	// A closed source returns a transaction too, whose calls fail.
	operation := C.tillerkv_begin(s.id, C.bool(given.AllowStale), C.tillerkv_timeout(given.Timeout))
	owned, _ := takeResult(operation, s.handle, getHandle)
	return newTransaction(owned)
}

// Run calls function on this goroutine, commits, and repeats both after a rejection. The writes of at most one call are
// applied, so function should have no other effects. If it fails or panics, nothing is written, and that is passed on
// once its reads are known to be current. It must wait for every goroutine that uses the transaction.
//
// If ctx ends while the commit is pending, the error is ErrUnknownOutcome. Do not run the transaction again then, but
// pass the CommitID of the Error to GetOutcome. An error that matches the one of ctx means that nothing was written.
func (s *source) Run(ctx context.Context, function func(*Transaction) error) error {
	return s.RunWithRecord(ctx, nil, function)
}

// RunWithRecord is like Run, and also fills record, unless that is nil.
func (s *source) RunWithRecord(ctx context.Context, record *RunRecord, function func(*Transaction) error) error {
	return runFunction(ctx, s.isCached, s.prepareRun(record), function)
}

// A runStarter begins a run, and returns the future of its first attempt.
type runStarter func(context.Context) future

func runFunction(ctx context.Context, isCached bool, start runStarter, function func(*Transaction) error) error {
	if ctx.Err() != nil {
		return newContextError(ctx, true)
	}
	return runAttempts(ctx, isCached, start(ctx), function)
}

// ReserveRun takes the next position in the order of a cached session, without waiting. Call the returned function
// once, on any goroutine: it does what RunWithRecord does. Until then or the end of ctx, later calls wait for it.
//
//	run := session.ReserveRun(ctx, nil)
//	go func() { results <- run(buyPotion) }()
func (s *Session) ReserveRun(ctx context.Context, record *RunRecord) func(func(*Transaction) error) error {
	return reserveRun(ctx, s.isCached, s.prepareRun(record))
}

func reserveRun(ctx context.Context, isCached bool, start runStarter) func(func(*Transaction) error) error {
	if ctx.Err() != nil {
		return func(func(*Transaction) error) error { return newContextError(ctx, true) }
	}
	ctx, cancel := context.WithCancel(ctx)
	turn := start(ctx)
	var once sync.Once
	var err error
	runOnce := func(function func(*Transaction) error) error {
		once.Do(func() { err = runAttempts(ctx, isCached, turn, function) })
		return err
	}
	// Gives up the position if the caller has not used it.
	go func() {
		<-ctx.Done()
		_ = runOnce(func(*Transaction) error { return newContextError(ctx, true) })
	}()
	reserved := &reservation{cancel: cancel}
	runtime.SetFinalizer(reserved, (*reservation).cancelContext)
	return func(function func(*Transaction) error) error {
		if reserved.isUsed.Swap(true) {
			return &Error{Code: ErrInvalidArgument, Message: "the result of ReserveRun was called twice"}
		}
		defer reserved.cancelContext()
		return runOnce(function)
	}
}

type reservation struct {
	cancel context.CancelFunc
	isUsed atomic.Bool
}

func (r *reservation) cancelContext() { r.cancel() }

func (h *handle) prepareRun(record *RunRecord) runStarter {
	return func(ctx context.Context) future {
		defer runtime.KeepAlive(h)
		defer runtime.KeepAlive(record)
		var recordID C.tillerkv_handle
		if record != nil {
			recordID = record.getHandle().id
		}
		return C.tillerkv_begin_run(h.id, recordID, getTimeout(ctx))
	}
}

func runAttempts(ctx context.Context, isCached bool, turn future, function func(*Transaction) error) error {
	run := runState{isCached: isCached}
	run.attempt, run.err = awaitResult(ctx, expiresByItself, turn, getNumber)
	// runtime.Goexit in function can leave an attempt.
	defer run.releaseAttempt()
	for run.attempt != 0 {
		run.runAttempt(ctx, function)
	}
	return run.err
}

type runState struct {
	attempt     uint64 // 0 once the run has ended with err.
	err         error
	isCached    bool
	hasLateCall atomic.Bool
}

func (run *runState) finishAttempt(hasFailed bool) future {
	// The session's next function then starts on this thread; see journal/c-api.md.
	if run.isCached {
		C.tillerkv_defer_notifications(notifier.native)
		defer deliverNotifications(make([]C.uint64_t, 32))
	}
	return C.tillerkv_finish_attempt(C.tillerkv_handle(run.attempt), C.bool(hasFailed))
}

func (run *runState) releaseAttempt() {
	if run.attempt != 0 {
		C.tillerkv_release_handle(C.tillerkv_handle(run.attempt))
	}
}

func (run *runState) runAttempt(ctx context.Context, function func(*Transaction) error) {
	attempt, hasFailed := C.tillerkv_handle(run.attempt), true
	// A panic that is final is never recovered, so it keeps its stack.
	defer func() {
		if ctx.Err() != nil {
			C.tillerkv_abandon_run(attempt)
		}
		next, err := awaitResult(ctx, expiresByItself, run.finishAttempt(hasFailed), getNumber)
		run.releaseAttempt()
		if run.attempt = next; next != 0 || err != nil {
			run.err = err
			_ = recover()
		}
	}()
	tx := newTransaction(&handle{attempt, &attemptState{hasLateCall: &run.hasLateCall}})
	run.err = function(tx)
	hasFailed = run.err != nil
	if !hasFailed {
		tx.hasStartedCommit.Store(true)
		tx.recordFunctionSuccess()
	}
}

// A RunRecord receives the outcome of a run, however that ends. The zero value is ready for use. Another run may use
// it only if its outcome is known and not committed.
type RunRecord struct {
	once  sync.Once
	owned *handle
}

// A RunOutcome says what became of one run.
type RunOutcome struct {
	// False while the run is in progress, or if it ended with its commit pending. Then pass CommitID to GetOutcome.
	IsKnown     bool
	IsCommitted bool
	// Set if the run wrote something, and has committed or ended with its commit pending.
	CommitID *CommitID
	Version  uint64 // 0 unless IsCommitted.
}

func (r *RunRecord) getHandle() *handle {
	r.once.Do(func() { r.owned = newHandle(C.tillerkv_create_record()) })
	return r.owned
}

// GetOutcome does not wait.
func (r *RunRecord) GetOutcome() RunOutcome {
	owned := r.getHandle()
	converted, _ := takeResult(C.tillerkv_get_run_outcome(owned.id), owned, func(native result) RunOutcome {
		outcome := (*C.tillerkv_run_outcome)(native.elements)
		id := convertCommitID(outcome.commit_id)
		return RunOutcome{bool(outcome.is_known), bool(outcome.is_committed), id, uint64(outcome.version)}
	})
	return converted
}
