package main

import (
	"context"
	"errors"
	"io"
	"time"

	"tillerkv"
)

type source interface {
	Begin(*tillerkv.BeginOptions) *tillerkv.Transaction
	RunWithRecord(context.Context, *tillerkv.RunRecord, func(*tillerkv.Transaction) error) error
	Consume(context.Context, []byte, tillerkv.Handler, *tillerkv.ConsumeOptions) error
}

type rowReader interface {
	Get(context.Context, []byte) ([]byte, error)
	GetMany(context.Context, [][]byte) ([][]byte, error)
	GetRange(context.Context, tillerkv.KeyRange, *tillerkv.RangeOptions) ([]tillerkv.Row, error)
}

type timedWatch struct {
	*tillerkv.Watch
	ctx context.Context
}

type timedStream struct {
	readElement func() (any, error)
	closeStream func()
}

func wrapStream[T any](stream *tillerkv.Stream[T], timeout argument) *timedStream {
	var batch []T
	readElement := func() (element any, err error) {
		if len(batch) == 0 {
			batch, err = stream.ReadBatch(timeout.getContext())
		}
		if err == nil {
			element, batch = batch[0], batch[1:]
		} else if err == io.EOF {
			err = nil
		}
		return element, err
	}
	return &timedStream{readElement, stream.Close}
}

var background = context.Background()

// getProperty returns the value that properties has for the method's name.
func (r request) getProperty(properties fields) (any, error) {
	value, isKnown := properties[r.Method]
	if !isKnown {
		panic("unknown method " + r.Method)
	}
	return value, nil
}

func (r request) callMethod(target any, arguments []argument) (any, error) {
	switch object := target.(type) {
	case *tillerkv.Database:
		return r.callDatabase(object, arguments)
	case *tillerkv.Session:
		return r.callSession(object, arguments)
	case *tillerkv.Transaction:
		return r.callTransaction(object, arguments)
	case *tillerkv.OwnerLease:
		return r.callLease(object, arguments)
	case *tillerkv.ActorHost:
		return r.callHost(object, arguments)
	case *tillerkv.Snapshot:
		if r.Method == "close" {
			object.Close()
			return nil, nil
		}
		return r.callReader(&object.Reader, arguments, fields{"version": object.Version})
	case *tillerkv.CachedSnapshot:
		return r.callRowReader(object, arguments, fields{"version": object.Version})
	case *tillerkv.RangeIterator:
		var rows []tillerkv.Row
		for len(rows) < 100 && object.Next(background) {
			rows = append(rows, object.Row())
		}
		return rows, object.Err()
	case *tillerkv.RunRecord:
		outcome := object.GetOutcome()
		properties := fields{"is_committed": nil, "commit_id": outcome.CommitID, "version": omitZero(outcome.Version)}
		if outcome.IsKnown {
			properties["is_committed"] = outcome.IsCommitted
		}
		return r.getProperty(properties)
	case *timedChangeFeed:
		return r.callChangeFeed(object)
	case *timedWatch:
		if r.Method == "wait" {
			return object.Wait(object.ctx)
		}
		object.Cancel()
		return nil, nil
	case *timedStream:
		if r.Method == "next" {
			return object.readElement()
		}
		object.closeStream()
		return nil, nil
	}
	return r.callModule(arguments)
}

func (r request) callModule(arguments []argument) (any, error) {
	switch r.Method {
	case "connect":
		return tillerkv.Connect(arguments[0].getText(), &tillerkv.ConnectOptions{
			ClusterID: arguments[1].getText(), TLSDirectory: arguments[2].getText(), CacheMemoryBytes: arguments[3].getUint64(),
		})
	case "get_prefix_range":
		return tillerkv.GetPrefixRange(arguments[0].getBytes()), nil
	case "repack":
		elements, err := tillerkv.UnpackTuple(arguments[0].getBytes())
		if err != nil {
			return nil, err
		}
		return elements.Pack()
	}
	return r.getProperty(fields{"RunRecord": new(tillerkv.RunRecord)})
}

func (r request) callDatabase(db *tillerkv.Database, arguments []argument) (any, error) {
	switch r.Method {
	case "snapshot":
		options := &tillerkv.SnapshotOptions{AllowStale: arguments[1].getFlag(), Timeout: arguments[2].getDuration()}
		if arguments[0].value != nil {
			return db.SnapshotAt(background, arguments[0].getUint64(), options)
		}
		return db.Snapshot(background, options)
	case "get_outcome":
		outcome, err := db.GetOutcome(arguments[2].getContext(), getCommitID(arguments))
		return []any{outcome.IsCommitted, omitZero(outcome.Version)}, err
	case "acknowledge_outcomes":
		return nil, db.AcknowledgeOutcomes(arguments[2].getContext(), getCommitID(arguments))
	case "open_session":
		options := getSessionOptions(arguments[2].getKeyRanges(), arguments[3:])
		return db.OpenSession(arguments[1].getContext(), arguments[0].getBytes(), options)
	case "open_sessions":
		requests := convertList(arguments[0], argument.getSessionRequest)
		stream := requireSuccess(db.OpenSessions(arguments[1].getContext(), requests, getSessionOptions(nil, arguments[2:])))
		return wrapStream(stream, argument{}), nil
	case "read_session_events":
		return wrapStream(requireSuccess(db.ReadSessionEvents()), arguments[0]), nil
	case "read_changes":
		return openChangeFeed(db, arguments)
	case "delete_client":
		return nil, db.DeleteClient(arguments[1].getContext(), arguments[0].getBytes())
	case "watch_leases":
		return wrapStream(requireSuccess(db.WatchLeases()), arguments[0]), nil
	case "open_lease":
		return db.OpenLease(arguments[4].getContext(), arguments[0].getBytes(), &tillerkv.LeaseOptions{
			TTL: arguments[1].getDuration(), Value: arguments[2].getBytes(), ManualRenewal: arguments[3].getText() == "manual",
		})
	case "open_actor_host":
		return openActorHost(db, arguments)
	case "locate_actor":
		return db.LocateActor(arguments[2].getContext(), arguments[0].getBytes(), arguments[1].getBytes())
	case "list_actor_hosts":
		return db.ListActorHosts(arguments[1].getContext(), arguments[0].getBytes())
	case "revoke_lease":
		return nil, db.RevokeLease(arguments[1].getContext(), arguments[0].getUint64())
	case "list_leases":
		return db.ListLeases(arguments[0].getContext())
	case "get_owner":
		return db.GetOwner(arguments[1].getContext(), arguments[0].getBytes())
	case "list_sessions":
		if partIndex, partCount := arguments[2].getUint32(), arguments[3].getUint32(); partIndex != 0 || partCount != 1 {
			return db.ListSessionPart(arguments[1].getContext(), arguments[0].getUint64(), partIndex, partCount)
		}
		return db.ListSessions(arguments[1].getContext(), arguments[0].getUint64())
	case "close":
		// Only Go reports that the wait was cut short.
		if err := db.CloseContext(arguments[0].getContext()); !errors.Is(err, context.DeadlineExceeded) {
			return nil, err
		}
		return nil, nil
	}
	return r.callSource(db, arguments, fields{"get_statistics": db.GetStatistics()})
}

func (r request) callSession(session *tillerkv.Session, arguments []argument) (any, error) {
	switch r.Method {
	case "get_cached_snapshot":
		return session.GetCachedSnapshot(arguments[0].getContext())
	case "wait_until_fenced":
		return nil, session.WaitUntilFenced(arguments[0].getContext())
	case "close":
		return nil, session.CloseContext(arguments[0].getContext())
	}
	return r.callSource(session, arguments, fields{
		"client_id": session.ClientID, "generation": session.Generation,
		"last_committed_sequence": session.GetLastCommittedSequence(),
	})
}

func (r request) callSource(object source, arguments []argument, properties fields) (any, error) {
	switch r.Method {
	case "begin":
		return object.Begin(&tillerkv.BeginOptions{Timeout: arguments[0].getDuration(), AllowStale: arguments[1].getFlag()}), nil
	case "run":
		return nil, object.RunWithRecord(arguments[0].getContext(), getPointer[tillerkv.RunRecord](arguments[1]), r.callFunction)
	case "consume":
		handler := func(_ context.Context, tx *tillerkv.Transaction, message tillerkv.Message) error {
			_, err := r.callHandler(tx, message)
			return err
		}
		options := &tillerkv.ConsumeOptions{Timeout: arguments[1].getDuration(), MaxAttempts: arguments[2].getUint32()}
		return nil, object.Consume(background, arguments[0].getBytes(), handler, options)
	}
	return r.getProperty(properties)
}

func (r request) callLease(lease *tillerkv.OwnerLease, arguments []argument) (any, error) {
	switch r.Method {
	case "renew":
		return nil, lease.Renew()
	case "wait_until_unconfirmed":
		return nil, lease.WaitUntilUnconfirmed(arguments[0].getContext())
	case "wait_until_ended":
		return nil, lease.WaitUntilEnded(arguments[0].getContext())
	case "close":
		return nil, lease.CloseContext(arguments[0].getContext())
	}
	return r.getProperty(fields{"id": lease.ID, "name": lease.Name, "value": lease.Value, "is_confirmed": lease.IsConfirmed()})
}

func (r request) callTransaction(tx *tillerkv.Transaction, arguments []argument) (any, error) {
	switch r.Method {
	case "set":
		return nil, tx.Set(arguments[0].getBytes(), arguments[1].getBytes())
	case "clear":
		return nil, tx.Clear(arguments[0].getBytes())
	case "clear_range":
		return nil, tx.ClearRange(getKeyRange(arguments))
	case "add":
		return nil, tx.Add(arguments[0].getBytes(), arguments[1].getInt64())
	case "set_max":
		return nil, tx.SetMax(arguments[0].getBytes(), arguments[1].getInt64())
	case "set_min":
		return nil, tx.SetMin(arguments[0].getBytes(), arguments[1].getInt64())
	case "set_versionstamped_key":
		return nil, tx.SetVersionstampedKey(arguments[0].getBytes(), arguments[1].getUint32(), arguments[2].getBytes())
	case "append_row":
		return nil, tx.AppendRow(arguments[0].getBytes(), arguments[1].getBytes())
	case "set_annotation":
		return nil, tx.SetAnnotation(arguments[0].getBytes())
	case "add_read_conflict_range":
		return nil, tx.AddReadConflictRange(getKeyRange(arguments))
	case "enqueue":
		options := &tillerkv.EnqueueOptions{MessageID: arguments[3].getBytes()}
		if arguments[2].value != nil {
			options.DeliverAt = time.Unix(0, 0).Add(arguments[2].getDuration())
		}
		return nil, tx.Enqueue(arguments[0].getBytes(), arguments[1].getBytes(), options)
	case "cancel_message":
		return nil, tx.CancelMessage(arguments[0].getBytes(), arguments[1].getBytes())
	case "commit":
		if arguments[0].value == nil && arguments[1].value == nil {
			return tx.Commit(arguments[2].getContext())
		}
		return tx.CommitAs(arguments[2].getContext(), getCommitID(arguments))
	}
	reader := &tx.Reader
	// The last argument of each read is `snapshot`.
	if len(arguments) > 0 && arguments[len(arguments)-1].getFlag() {
		reader = tx.WithoutConflicts()
	}
	return r.callReader(reader, arguments, fields{"snapshot_version": omitZero(tx.GetSnapshotVersion()), "commit_id": tx.GetCommitID()})
}

func (r request) callReader(reader *tillerkv.Reader, arguments []argument, properties fields) (any, error) {
	switch r.Method {
	case "read":
		return reader.Read(background, convertList(arguments[0], argument.getBytes), convertList(arguments[1], argument.getRangeRead))
	case "iterate_range":
		return reader.IterateRange(getKeyRange(arguments), &tillerkv.IterateOptions{Reverse: arguments[2].getFlag()}), nil
	case "watch":
		return &timedWatch{reader.Watch(arguments[0].getBytes()), arguments[1].getContext()}, nil
	case "watch_range":
		return &timedWatch{reader.WatchRange(getKeyRange(arguments)), arguments[2].getContext()}, nil
	}
	return r.callRowReader(reader, arguments, properties)
}

func (r request) callRowReader(reader rowReader, arguments []argument, properties fields) (any, error) {
	switch r.Method {
	case "get":
		return reader.Get(background, arguments[0].getBytes())
	case "get_many":
		return reader.GetMany(background, convertList(arguments[0], argument.getBytes))
	case "get_range":
		return reader.GetRange(background, getKeyRange(arguments), getRangeOptions(arguments))
	}
	return r.getProperty(properties)
}
