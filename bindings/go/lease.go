package tillerkv

// #include <tillerkv/tillerkv_c.h>
import "C"

import (
	"context"
	"runtime"
	"time"
)

// A LeaseRecord is an owner lease at one version.
type LeaseRecord struct {
	ID          uint64
	Name, Value []byte
	IsLive      bool
}

func convertLeaseRecord(native C.tillerkv_lease_record) LeaseRecord {
	return LeaseRecord{uint64(native.id), copyBytes(native.name), copyBytes(native.value), bool(native.is_live)}
}

var getLeaseRecords = convertEach(convertLeaseRecord)

func getOptionalLeaseRecord(native result) *LeaseRecord {
	if records := getLeaseRecords(native); len(records) > 0 {
		return &records[0]
	}
	return nil
}

// An OwnerLease ties sessions to a process: its end fences all of them. Its Database keeps it until Close.
type OwnerLease struct {
	*handle
	ID          uint64 // Never reused, and higher for a later lease.
	Name, Value []byte
}

// LeaseOptions are the options of OpenLease.
type LeaseOptions struct {
	// The lease ends after this long without a renewal. Default: 2 s.
	TTL time.Duration
	// Anyone can read it, for example to find the address of an actor's engine.
	Value []byte
	// The lease is renewed only while the application calls Renew, several times in each TTL.
	ManualRenewal bool
}

// OpenLease ends an older lease of that name. Once it has started, only the deadline of ctx ends the call.
func (db *Database) OpenLease(ctx context.Context, name []byte, options *LeaseOptions) (*OwnerLease, error) {
	given := getOptions(options)
	convert := func(native result) *OwnerLease {
		record := getLeaseRecords(native)[0]
		return &OwnerLease{getHandle(native), record.ID, record.Name, record.Value}
	}
	return callNative(ctx, db.handle, convert, func() future {
		return C.tillerkv_open_lease(db.id, viewBytes(name), C.tillerkv_lease_options{
			ttl: C.tillerkv_timeout(given.TTL), value: viewBytes(given.Value),
			has_manual_renewal: C.bool(given.ManualRenewal), timeout: getTimeout(ctx),
		})
	})
}

// RevokeLease ends the lease, if it is live.
func (db *Database) RevokeLease(ctx context.Context, leaseID uint64) error {
	return callWithoutResult(ctx, db.handle, func() future {
		return C.tillerkv_revoke_lease(db.id, C.uint64_t(leaseID), getTimeout(ctx))
	})
}

// ListLeases returns the live leases, and the ended ones that still own sessions, by ascending ID.
func (db *Database) ListLeases(ctx context.Context) ([]LeaseRecord, error) {
	return callNative(ctx, db.handle, getLeaseRecords, func() future { return C.tillerkv_list_leases(db.id, getTimeout(ctx)) })
}

// WatchLeases yields the records of ListLeases, and then one for each later opening and end of a lease.
func (db *Database) WatchLeases() (*Stream[LeaseRecord], error) {
	return newStream(C.tillerkv_watch_leases(db.id), db.handle, getLeaseRecords)
}

// GetOwner returns nil unless a live lease owns clientID.
func (db *Database) GetOwner(ctx context.Context, clientID []byte) (*LeaseRecord, error) {
	return callNative(ctx, db.handle, getOptionalLeaseRecord, func() future {
		return C.tillerkv_get_owner(db.id, viewBytes(clientID), getTimeout(ctx))
	})
}

// ListSessions returns the client IDs that the live or ended lease owns, in ascending order.
func (db *Database) ListSessions(ctx context.Context, leaseID uint64) ([][]byte, error) {
	return db.ListSessionPart(ctx, leaseID, 0, 1)
}

// ListSessionPart returns one of partCount disjoint parts of ListSessions, which are of about equal size.
func (db *Database) ListSessionPart(ctx context.Context, leaseID uint64, partIndex, partCount uint32) ([][]byte, error) {
	return callNative(ctx, db.handle, getByteStrings, func() future {
		return C.tillerkv_list_sessions(db.id, C.uint64_t(leaseID), C.uint32_t(partIndex), C.uint32_t(partCount), getTimeout(ctx))
	})
}

// Renew is for ManualRenewal, and does not wait. It fails with ErrLeaseEnded once this client knows of the end.
func (l *OwnerLease) Renew() error { return l.checkError(C.tillerkv_renew_lease(l.id)) }

// WaitUntilEnded returns nil once the lease has ended. ErrTimeout does not prove that it is live.
func (l *OwnerLease) WaitUntilEnded(ctx context.Context) error {
	return callWithoutResult(ctx, l.handle, func() future { return C.tillerkv_wait_until_ended(l.id, getTimeout(ctx)) })
}

// IsConfirmed is false one TTL after the last confirmed renewal was sent. The lease may then have ended.
func (l *OwnerLease) IsConfirmed() bool {
	defer runtime.KeepAlive(l)
	return bool(C.tillerkv_is_lease_confirmed(l.id))
}

// WaitUntilUnconfirmed returns nil once IsConfirmed is false, also without a connection.
func (l *OwnerLease) WaitUntilUnconfirmed(ctx context.Context) error {
	return callWithoutResult(ctx, l.handle, func() future { return C.tillerkv_wait_until_unconfirmed(l.id, getTimeout(ctx)) })
}

// Close waits for the earlier calls of the lease's sessions, and then ends the lease.
func (l *OwnerLease) Close() error { return l.CloseContext(context.Background()) }

// CloseContext is like Close. After an error, the lease ends when its TTL has passed.
func (l *OwnerLease) CloseContext(ctx context.Context) error {
	defer runtime.KeepAlive(l)
	_, err := awaitResult(ctx, needsCancellation, C.tillerkv_close_lease(l.id, getTimeout(ctx)), getNumber)
	return err
}
