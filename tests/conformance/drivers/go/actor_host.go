package main

import "tillerkv"

var hostEventNames = map[tillerkv.HostEventKind]string{
	tillerkv.HostEventDeactivated: "deactivated",
	tillerkv.HostEventWritten:     "written",
	tillerkv.HostEventUnconfirmed: "unconfirmed",
	tillerkv.HostEventConfirmed:   "confirmed",
	tillerkv.HostEventEnded:       "ended",
}

func openActorHost(db *tillerkv.Database, arguments []argument) (any, error) {
	return db.OpenActorHost(arguments[10].getContext(), arguments[0].getBytes(), arguments[1].getBytes(), &tillerkv.ActorHostOptions{
		Value: arguments[2].getBytes(), TTL: arguments[3].getDuration(), IdleTimeout: arguments[4].getDuration(),
		CachePrefixes: convertList(arguments[5], argument.getBytes), RequestPrefix: arguments[6].getBytes(),
		RequestHistory: arguments[7].getUint32(), MaxPoolSize: arguments[8].getUint32(), PipelineDepth: arguments[9].getUint32(),
	})
}

// getCallOptions takes actor_id, timeout, request_id, prefetch and record.
func getCallOptions(arguments []argument) *tillerkv.ActorCallOptions {
	prefetch := convertList(arguments[3], argument.getBytes)
	return &tillerkv.ActorCallOptions{Prefetch: prefetch, Record: getPointer[tillerkv.RunRecord](arguments[4])}
}

func (r request) callRequestFunction(tx *tillerkv.Transaction) ([]byte, error) {
	return r.callHandler(tx, nil)
}

func (r request) reserveActorCall(host *tillerkv.ActorHost, arguments []argument) func() (any, error) {
	actorID, ctx, requestID := arguments[0].getBytes(), arguments[1].getContext(), arguments[2].getBytes()
	if requestID == nil {
		run := host.ReserveRun(ctx, actorID, getCallOptions(arguments))
		return func() (any, error) { return nil, run(r.callFunction) }
	}
	run := host.ReserveRequest(ctx, actorID, requestID, getCallOptions(arguments))
	return func() (any, error) { return run(r.callRequestFunction) }
}

func (r request) callHost(host *tillerkv.ActorHost, arguments []argument) (any, error) {
	switch r.Method {
	case "run":
		actorID, ctx, requestID := arguments[0].getBytes(), arguments[1].getContext(), arguments[2].getBytes()
		if requestID == nil {
			return nil, host.Run(ctx, actorID, getCallOptions(arguments), r.callFunction)
		}
		return host.RunRequest(ctx, actorID, requestID, getCallOptions(arguments), r.callRequestFunction)
	case "get_cached_snapshot":
		return host.GetCachedSnapshot(arguments[1].getContext(), arguments[0].getBytes())
	case "deactivate":
		return nil, host.Deactivate(arguments[0].getBytes())
	case "read_events":
		return wrapStream(requireSuccess(host.ReadEvents()), arguments[0]), nil
	case "drain":
		return nil, host.Drain(arguments[0].getContext())
	case "close":
		return nil, host.CloseContext(arguments[0].getContext())
	}
	return r.getProperty(fields{"lease": host.Lease, "get_statistics": host.GetStatistics()})
}
