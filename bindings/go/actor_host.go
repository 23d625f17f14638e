package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"runtime"
	"time"
)

// An ActorHost runs the calls of the actors that this process owns; see docs/actor-hosts.md.
type ActorHost struct {
	*handle
	Lease LeaseRecord
}

// ActorHostOptions are the options of OpenActorHost. In a prefix, {} stands for the actor ID.
type ActorHostOptions struct {
	// LocateActor returns it, for example as the address to forward requests to.
	Value []byte
	// The other hosts take over after this long without a renewal. Default: 2 s.
	TTL time.Duration
	// An unused actor is then deactivated. Default: 300 s.
	IdleTimeout time.Duration
	// The rows of an active actor to keep in memory.
	CachePrefixes [][]byte
	// The rows that hold the results of RunRequest.
	RequestPrefix []byte
	// The number of request IDs that each actor remembers. Default: 64.
	RequestHistory uint32
	// The number of actors that may have pending commits. Default: 1,024.
	MaxPoolSize uint32
	// The number of commits that an actor may have pending. Default: 16.
	PipelineDepth uint32
}

// OpenActorHost ends an older host of that name. Once it has started, only the deadline of ctx ends the call.
func (db *Database) OpenActorHost(ctx context.Context, actorSet, name []byte, options *ActorHostOptions) (*ActorHost, error) {
	given := getOptions(options)
	convert := func(native result) *ActorHost { return &ActorHost{getHandle(native), getLeaseRecords(native)[0]} }
	return callNative(ctx, db.handle, convert, func() future {
		var memory arena
		defer memory.freeBlocks()
		return C.tillerkv_open_actor_host(db.id, viewBytes(actorSet), viewBytes(name), C.tillerkv_host_options{
			value:              viewBytes(given.Value),
			ttl:                C.tillerkv_timeout(given.TTL),
			idle_timeout:       C.tillerkv_timeout(given.IdleTimeout),
			cache_prefixes:     exportSlice(&memory, given.CachePrefixes, memory.exportBytes),
			cache_prefix_count: C.size_t(len(given.CachePrefixes)),
			request_prefix:     viewBytes(given.RequestPrefix),
			request_history:    C.uint64_t(given.RequestHistory),
			max_pool_size:      C.uint64_t(given.MaxPoolSize),
			pipeline_depth:     C.uint64_t(given.PipelineDepth),
			timeout:            getTimeout(ctx),
		})
	})
}

// LocateActor returns the probable host of the actor from memory, or nil while it has none.
func (db *Database) LocateActor(ctx context.Context, actorSet, actorID []byte) (*LeaseRecord, error) {
	return callNative(ctx, db.handle, getOptionalLeaseRecord, func() future {
		return C.tillerkv_locate_actor(db.id, viewBytes(actorSet), viewBytes(actorID), getTimeout(ctx))
	})
}

// An ActorHostRecord is a live host.
type ActorHostRecord struct {
	Lease      LeaseRecord
	GroupCount uint64
	IsDraining bool
}

// ListActorHosts returns the live hosts of the set.
func (db *Database) ListActorHosts(ctx context.Context, actorSet []byte) ([]ActorHostRecord, error) {
	convert := convertEach(func(host C.tillerkv_host_record) ActorHostRecord {
		return ActorHostRecord{convertLeaseRecord(host.lease), uint64(host.group_count), bool(host.is_draining)}
	})
	return callNative(ctx, db.handle, convert, func() future {
		return C.tillerkv_list_actor_hosts(db.id, viewBytes(actorSet), getTimeout(ctx))
	})
}

// ActorCallOptions are the options of a call on an ActorHost.
type ActorCallOptions struct {
	// Keys to read while the actor's earlier calls run.
	Prefetch [][]byte
	Record   *RunRecord
}

// Run is like that of a cached session. With ErrNotOwner nothing was written, and Error.Owner is the probable host.
func (h *ActorHost) Run(ctx context.Context, actorID []byte, options *ActorCallOptions, function func(*Transaction) error) error {
	return runFunction(ctx, true, h.prepareCall(actorID, nil, options), function)
}

// ReserveRun takes the next position in the actor's order, like Session.ReserveRun.
func (h *ActorHost) ReserveRun(ctx context.Context, actorID []byte, options *ActorCallOptions) func(func(*Transaction) error) error {
	return reserveRun(ctx, true, h.prepareCall(actorID, nil, options))
}

// A RequestFunction returns nil, or a result of up to 1,024 bytes.
type RequestFunction = func(*Transaction) ([]byte, error)

// RunRequest is like Run, but takes effect at most once for each requestID, on any host. A repetition returns the
// stored result without calling function. The request IDs of an actor must grow in byte order.
func (h *ActorHost) RunRequest(ctx context.Context, actorID, requestID []byte, options *ActorCallOptions, function RequestFunction) ([]byte, error) {
	return runRequest(ctx, function, func(attempt func(*Transaction) error) error {
		return runFunction(ctx, true, h.prepareCall(actorID, replaceNil(requestID), options), attempt)
	})
}

// ReserveRequest is to RunRequest what ReserveRun is to Run.
func (h *ActorHost) ReserveRequest(ctx context.Context, actorID, requestID []byte, options *ActorCallOptions) func(RequestFunction) ([]byte, error) {
	run := reserveRun(ctx, true, h.prepareCall(actorID, replaceNil(requestID), options))
	return func(function RequestFunction) ([]byte, error) { return runRequest(ctx, function, run) }
}

// replaceNil makes the client refuse a nil request ID as empty, instead of running the call without one.
func replaceNil(requestID []byte) []byte {
	if requestID == nil {
		return []byte{}
	}
	return requestID
}

func (h *ActorHost) prepareCall(actorID, requestID []byte, options *ActorCallOptions) runStarter {
	return func(ctx context.Context) future {
		given := getOptions(options)
		var memory arena
		defer memory.freeBlocks()
		keys := exportSlice(&memory, given.Prefetch, memory.exportBytes)
		operation := C.tillerkv_create_actor_call(h.id, viewBytes(actorID), viewBytes(requestID), keys, C.size_t(len(given.Prefetch)))
		runtime.KeepAlive(h)
		native := C.tillerkv_get_result(operation)
		if native.error != nil {
			return operation
		}
		defer C.tillerkv_free_future(operation)
		call := handle{id: native.number}
		defer call.releaseObject()
		return call.prepareRun(given.Record)(ctx)
	}
}

func runRequest(ctx context.Context, function RequestFunction, run func(func(*Transaction) error) error) ([]byte, error) {
	var requestResult []byte
	err := run(func(tx *Transaction) error {
		stored, err := awaitRead(ctx, tx.handle, getByteStrings, func() future { return C.tillerkv_find_request_result(tx.id) })
		if err != nil {
			return err
		}
		if len(stored) > 0 {
			requestResult = stored[0]
			return nil
		}
		if requestResult, err = function(tx); err != nil {
			return err
		}
		return tx.checkError(C.tillerkv_store_request_result(tx.id, viewBytes(requestResult)))
	})
	if err != nil {
		return nil, err
	}
	return requestResult, nil
}

// GetCachedSnapshot is like that of a Session. It fails with ErrUnavailable unless the actor is active and the host
// is confirmed.
func (h *ActorHost) GetCachedSnapshot(ctx context.Context, actorID []byte) (*CachedSnapshot, error) {
	return callNative(ctx, h.handle, getCachedSnapshot, func() future {
		return C.tillerkv_get_actor_snapshot(h.id, viewBytes(actorID), getTimeout(ctx))
	})
}

// Deactivate frees the actor's cache after its calls, and does not wait.
func (h *ActorHost) Deactivate(actorID []byte) error {
	return h.checkError(C.tillerkv_deactivate_actor(h.id, viewBytes(actorID)))
}

// A HostEventKind says what happened to a host or to one of its actors.
type HostEventKind uint32

const (
	// HostEventDeactivated means that the actor's cache was freed.
	HostEventDeactivated HostEventKind = C.TILLERKV_HOST_EVENT_DEACTIVATED
	// HostEventWritten means that another client or a load may have changed the actor's cached rows.
	HostEventWritten HostEventKind = C.TILLERKV_HOST_EVENT_WRITTEN
	// HostEventUnconfirmed means that one TTL has passed without a confirmed renewal.
	HostEventUnconfirmed HostEventKind = C.TILLERKV_HOST_EVENT_UNCONFIRMED
	// HostEventConfirmed means that a renewal has been confirmed again.
	HostEventConfirmed HostEventKind = C.TILLERKV_HOST_EVENT_CONFIRMED
	// HostEventEnded means that the host owns nothing any more. Close it, and open another.
	HostEventEnded HostEventKind = C.TILLERKV_HOST_EVENT_ENDED
)

// A HostEvent has a nil ActorID if it concerns the whole host.
type HostEvent struct {
	ActorID []byte
	Kind    HostEventKind
}

// ReadEvents returns a stream that ends after Close. Equal unread events coalesce.
func (h *ActorHost) ReadEvents() (*Stream[HostEvent], error) {
	return newStream(C.tillerkv_read_host_events(h.id), h.handle, convertEach(func(event C.tillerkv_host_event) HostEvent {
		return HostEvent{copyBytes(event.actor_id), HostEventKind(event.kind)}
	}))
}

// HostStatistics has three current sizes, and two totals since OpenActorHost.
type HostStatistics struct {
	GroupCount, ActiveActorCount, PoolSize, CallCount, CachedCallCount uint64
}

// GetStatistics also works after Close.
func (h *ActorHost) GetStatistics() HostStatistics {
	statistics, _ := takeResult(C.tillerkv_get_host_statistics(h.id), h.handle, func(native result) HostStatistics {
		return *(*HostStatistics)(native.elements)
	})
	return statistics
}

// Drain returns once the other hosts have taken the actors of this one.
func (h *ActorHost) Drain(ctx context.Context) error {
	return callWithoutResult(ctx, h.handle, func() future { return C.tillerkv_drain_host(h.id, getTimeout(ctx)) })
}

// Close drains the host, waits for its calls, and ends its lease.
func (h *ActorHost) Close() error { return h.CloseContext(context.Background()) }

// CloseContext is like Close. If ctx is cancelled, the closing continues in the background.
func (h *ActorHost) CloseContext(ctx context.Context) error {
	defer runtime.KeepAlive(h)
	_, err := awaitResult(ctx, expiresByItself, C.tillerkv_close_host(h.id, getTimeout(ctx)), getNumber)
	return err
}
