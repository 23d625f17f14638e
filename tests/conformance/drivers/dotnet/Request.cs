internal sealed record RangeIterator(IAsyncEnumerator<Row> Rows);
internal sealed record TimedStream(Func<Task<object?>> ReadElement, IDisposable Reader);

/// <summary>Yields one change at a time, as Python does.</summary>
internal sealed record ChangeFeed(ElementReader<ChangeBatch> Batches, TimeSpan? Timeout)
{
    private readonly Queue<Change> changes = [];
    private ulong? batchVersion;

    public ulong Version { get; set; }

    public async Task<Change?> ReadChange()
    {
        while (changes.Count == 0)
        {
            Version = batchVersion ?? Version;
            if (await Batches.ReadAsync(Timeout) is not { } batch) return null;
            Array.ForEach(batch.Changes, changes.Enqueue);
            batchVersion = batch.Version;
        }
        Version = changes.Peek().Version;
        return changes.Dequeue();
    }

    public void CloseFeed()
    {
        Batches.Dispose();
        changes.Clear();
        batchVersion = null;
    }
}

/// <summary>Calls the C# method that corresponds to a Python one.</summary>
internal sealed record Request(int Id, string Method, Argument Arguments)
{
    public async Task<object?> CallMethod(object target) => (target, Method) switch
    {
        (_, "connect") => Database.Connect(
            Arguments[0].Text!,
            new()
            {
                ClusterId = Arguments[1].Text,
                TlsDirectory = Arguments[2].Text,
                CacheMemoryBytes = Arguments[3].Unsigned
            }),
        (_, "get_prefix_range") => KeyRange.FromPrefix(Arguments[0].Bytes),
        (_, "repack") => TupleKey.Pack(TupleKey.Unpack(Arguments[0].Bytes)),
        (_, "RunRecord") => new RunRecord(),
        (RunRecord record, "is_committed") => record.IsCommitted,
        (RunRecord record, "commit_id") => record.CommitId,
        (RunRecord record, "version") => record.Version,
        (TransactionSource source, "begin") => source.Begin(Arguments[1].Flag, Arguments[0].Duration),
        (TransactionSource source, "run" or "submit") => await AwaitTask(
            source.RunAsync(CallFunction, Arguments[0].Duration, (RunRecord?)Arguments[1].Target).AsTask()),
        (TransactionSource source, "consume") => await AwaitTask(source.ConsumeAsync(
            Arguments[0].Bytes, (tx, message) => Program.CallFunction(Id, tx, message),
            new() { Timeout = Arguments[1].Duration, MaxAttempts = Arguments[2].Count })),
        (Database database, _) => await CallDatabase(database),
        (ActorHost host, _) => await CallHost(host),
        (Session session, "client_id") => session.ClientId,
        (Session session, "generation") => session.Generation,
        (Session session, "last_committed_sequence") => session.LastCommittedSequence,
        (Session session, "get_cached_snapshot") => await session.GetCachedSnapshotAsync(Arguments[0].Duration),
        (Session session, "wait_until_fenced") => await AwaitTask(session.WaitUntilFencedAsync(Arguments[0].Duration)),
        (Session session, "close") => await AwaitTask(session.CloseAsync(Arguments[0].Duration)),
        (OwnerLease lease, "id") => lease.Id,
        (OwnerLease lease, "name") => lease.Name,
        (OwnerLease lease, "value") => lease.Value,
        (OwnerLease lease, "renew") => CallAction(lease.Renew),
        (OwnerLease lease, "wait_until_ended") => await AwaitTask(lease.WaitUntilEndedAsync(Arguments[0].Duration)),
        (OwnerLease lease, "is_confirmed") => lease.IsConfirmed,
        (OwnerLease lease, "wait_until_unconfirmed") =>
            await AwaitTask(lease.WaitUntilUnconfirmedAsync(Arguments[0].Duration)),
        (OwnerLease lease, "close") => await AwaitTask(lease.CloseAsync(Arguments[0].Duration)),
        (CachedSnapshot snapshot, "version") => snapshot.Version,
        (CachedSnapshot snapshot, "get") => snapshot.Get(Arguments[0].Bytes),
        (CachedSnapshot snapshot, "get_many") => snapshot.GetMany(Arguments[0].Keys),
        (CachedSnapshot snapshot, "get_range") =>
            snapshot.GetRange(Arguments.Range, Arguments[2].Count, Arguments[3].Flag),
        (Snapshot snapshot, "version") => snapshot.Version,
        (Snapshot snapshot, "close") => CallAction(snapshot.Dispose),
        (Snapshot snapshot, _) => await CallReader(snapshot),
        (Transaction tx, _) => await CallTransaction(tx),
        (RangeIterator iterator, "read_page") => await ReadPage(iterator.Rows),
        (Watch watch, "wait") => await watch.WaitAsync(),
        (Watch watch, "cancel") => CallAction(watch.Dispose),
        (ChangeFeed feed, "next") => await feed.ReadChange(),
        (ChangeFeed feed, "version") => feed.Version,
        (ChangeFeed feed, "close") => CallAction(feed.CloseFeed),
        (TimedStream stream, "next") => await stream.ReadElement(),
        (TimedStream stream, "close") => CallAction(stream.Reader.Dispose),
        _ => throw new MissingMethodException(Method),
    };

    private static object? CallAction(Action action)
    {
        action();
        return null;
    }

    private static async Task<object?> AwaitTask(Task task)
    {
        await task;
        return null;
    }

    private static async Task<List<Row>> ReadPage(IAsyncEnumerator<Row> iterator)
    {
        List<Row> rows = [];
        while (rows.Count < 100 && await iterator.MoveNextAsync()) rows.Add(iterator.Current);
        return rows;
    }

    private static TimedStream WrapReader<T>(ElementReader<T> reader, TimeSpan? timeout) where T : class =>
        new(async () => await reader.ReadAsync(timeout), reader);

    private ChangeFeed OpenFeed(Database db, ulong version) =>
        new(db.ReadChanges(Arguments.Range, version, Arguments[3].Unsigned), Arguments[4].Duration)
        {
            Version = version
        };

    private SessionOptions GetSessionOptions(int depthIndex)
    {
        var options = new SessionOptions
        {
            Timeout = Arguments[1].Duration,
            Lease = (OwnerLease?)Arguments[depthIndex + 1].Target,
            ExpectedOwner = Arguments[depthIndex + 2].Unsigned,
        };
        return Arguments[depthIndex].IsNull ? options : options with { PipelineDepth = Arguments[depthIndex].Count };
    }

    private async Task<object?> CallDatabase(Database db) => Method switch
    {
        "snapshot" => await db.SnapshotAsync(Arguments[0].Unsigned, Arguments[1].Flag, Arguments[2].Duration),
        "get_outcome" => await db.GetOutcomeAsync(Arguments.CommitId!, Arguments[2].Duration),
        "acknowledge_outcomes" =>
            await AwaitTask(db.AcknowledgeOutcomesAsync(Arguments.CommitId!, Arguments[2].Duration)),
        "open_session" => await db.OpenSessionAsync(
            Arguments[0].Bytes, GetSessionOptions(3) with { CacheRanges = Arguments[2].Ranges }),
        "open_sessions" => WrapReader(
            db.OpenSessions(Arguments[0].Elements.Select(pair => new SessionRequest(pair[0].Bytes, pair[1].Ranges)),
                GetSessionOptions(2)),
            timeout: null),
        "read_session_events" => WrapReader(db.ReadSessionEvents(), Arguments[0].Duration),
        "read_changes" => OpenFeed(db, Arguments[2].Unsigned ?? 0),
        "delete_client" => await AwaitTask(db.DeleteClientAsync(Arguments[0].Bytes, Arguments[1].Duration)),
        "watch_leases" => WrapReader(db.WatchLeases(), Arguments[0].Duration),
        "open_lease" => await db.OpenLeaseAsync(Arguments[0].Bytes, new()
        {
            Ttl = Arguments[1].Duration,
            Value = Arguments[2].Bytes,
            ManualRenewal = Arguments[3].Text == "manual",
            Timeout = Arguments[4].Duration,
        }),
        "open_actor_host" => await db.OpenActorHostAsync(Arguments[0].Bytes, Arguments[1].Bytes, GetHostOptions()),
        "locate_actor" => await db.LocateActorAsync(Arguments[0].Bytes, Arguments[1].Bytes, Arguments[2].Duration),
        "list_actor_hosts" => await db.ListActorHostsAsync(Arguments[0].Bytes, Arguments[1].Duration),
        "revoke_lease" => await AwaitTask(db.RevokeLeaseAsync(Arguments[0].Unsigned ?? 0, Arguments[1].Duration)),
        "list_leases" => await db.ListLeasesAsync(Arguments[0].Duration),
        "get_owner" => await db.GetOwnerAsync(Arguments[0].Bytes, Arguments[1].Duration),
        "list_sessions" =>
            await db.ListSessionsAsync(
                Arguments[0].Unsigned ?? 0, Arguments[2].Count, Arguments[3].Count, Arguments[1].Duration),
        "get_statistics" => db.GetStatistics(),
        "close" => await AwaitTask(db.CloseAsync(Arguments[0].Duration)),
        _ => throw new MissingMethodException(Method),
    };

    private ActorHostOptions GetHostOptions() => new()
    {
        Value = Arguments[2].Bytes,
        Ttl = Arguments[3].Duration,
        IdleTimeout = Arguments[4].Duration,
        CachePrefixes = [.. Arguments[5].Keys],
        RequestPrefix = Arguments[6].IsNull ? default(Bytes?) : Arguments[6].Bytes,
        RequestHistory = Arguments[7].Count,
        MaxPoolSize = Arguments[8].Count,
        PipelineDepth = Arguments[9].Count,
        Timeout = Arguments[10].Duration,
    };

    private ActorCallOptions GetCallOptions() => new()
    {
        Timeout = Arguments[1].Duration,
        Prefetch = [.. Arguments[3].Keys],
        Record = (RunRecord?)Arguments[4].Target,
    };

    private Task<byte[]?> CallFunction(Transaction tx) => Program.CallFunction(Id, tx, null);

    private async Task<object?> CallHost(ActorHost host) => Method switch
    {
        "run" or "submit" when Arguments[2].IsNull =>
            await host.RunAsync(Arguments[0].Bytes, CallFunction, GetCallOptions()),
        "run" or "submit" =>
            await host.RunRequestAsync(Arguments[0].Bytes, Arguments[2].Bytes, CallFunction, GetCallOptions()),
        "lease" => host.Lease,
        "get_cached_snapshot" => await host.GetCachedSnapshotAsync(Arguments[0].Bytes, Arguments[1].Duration),
        "deactivate" => CallAction(() => host.Deactivate(Arguments[0].Bytes)),
        "read_events" => WrapReader(host.ReadEvents(), Arguments[0].Duration),
        "get_statistics" => host.GetStatistics(),
        "drain" => await AwaitTask(host.DrainAsync(Arguments[0].Duration)),
        "close" => await AwaitTask(host.CloseAsync(Arguments[0].Duration)),
        _ => throw new MissingMethodException(Method),
    };

    private async Task<object?> CallTransaction(Transaction tx) => Method switch
    {
        "set" => CallAction(() => tx.Set(Arguments[0].Bytes, Arguments[1].Bytes)),
        "clear" => CallAction(() => tx.Clear(Arguments[0].Bytes)),
        "clear_range" => CallAction(() => tx.ClearRange(Arguments.Range)),
        "add" => CallAction(() => tx.Add(Arguments[0].Bytes, Arguments[1].Signed)),
        "set_max" => CallAction(() => tx.SetMax(Arguments[0].Bytes, Arguments[1].Signed)),
        "set_min" => CallAction(() => tx.SetMin(Arguments[0].Bytes, Arguments[1].Signed)),
        "set_versionstamped_key" =>
            CallAction(() => tx.SetVersionstampedKey(Arguments[0].Bytes, Arguments[1].Count, Arguments[2].Bytes)),
        "append_row" => CallAction(() => tx.AppendRow(Arguments[0].Bytes, Arguments[1].Bytes)),
        "set_annotation" => CallAction(() => tx.SetAnnotation(Arguments[0].Bytes)),
        "add_read_conflict_range" => CallAction(() => tx.AddReadConflictRange(Arguments.Range)),
        "enqueue" when Arguments[3].IsNull =>
            CallAction(() => tx.Enqueue(Arguments[0].Bytes, Arguments[1].Bytes,
                DateTimeOffset.UnixEpoch + Arguments[2].Duration)),
        "enqueue" => CallAction(
            () => tx.Enqueue(Arguments[0].Bytes, Arguments[1].Bytes, Arguments[3].Bytes,
                DateTimeOffset.UnixEpoch + Arguments[2].Duration)),
        "cancel_message" => CallAction(() => tx.CancelMessage(Arguments[0].Bytes, Arguments[1].Bytes)),
        "commit" => await tx.CommitAsync(Arguments.CommitId, Arguments[2].Duration),
        "commit_id" => tx.CommitId,
        "snapshot_version" => tx.SnapshotVersion,
        _ => await CallReader(tx),
    };

    // The last argument of each read is `snapshot`.
    private Reader SelectView(Reader reader) =>
        reader is Transaction tx && Arguments.Elements.Last().Flag ? tx.WithoutConflicts : reader;

    private async Task<object?> CallReader(Reader reader) => Method switch
    {
        "get" => await SelectView(reader).GetAsync(Arguments[0].Bytes),
        "get_many" => await SelectView(reader).GetManyAsync(Arguments[0].Keys),
        "get_range" => await SelectView(reader).GetRangeAsync(Arguments.Range, Arguments[2].Count, Arguments[3].Flag),
        "read" => await SelectView(reader).ReadAsync(
            Arguments[0].Keys, Arguments[1].Elements.Select(
                read => new RangeRead(read.Range, read[2].Count, read[3].Flag))),
        "iterate_range" => new RangeIterator(
            SelectView(reader).IterateRangeAsync(Arguments.Range, Arguments[2].Flag).GetAsyncEnumerator()),
        "watch" => reader.Watch(Arguments[0].Bytes, Arguments[1].Duration),
        "watch_range" => reader.WatchRange(Arguments.Range, Arguments[2].Duration),
        _ => throw new MissingMethodException(Method),
    };
}
