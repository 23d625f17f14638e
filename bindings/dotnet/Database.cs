namespace TillerKv;

/// <summary>A thread-safe client with its own thread. Keep it for the life of the process.</summary>
/// <remarks>A call has 30 s by default, and a wait for an event has no timeout.</remarks>
public sealed class Database : TransactionSource, IDisposable, IAsyncDisposable
{
    // Other readers continue with the events that an abandoned one has left.
    private readonly ElementBuffer<SessionEvent> unreadEvents = new();

    private Database(NativeHandle handle) : base(handle, isCached: false) => ProcessExit.AddDatabase(this);

    internal override Database Owner => this;

    /// <summary>
    /// Starts a client for "host:port,host:port,...", without waiting for a connection. One live node is enough.
    /// </summary>
    public static Database Connect(string addresses, ConnectOptions? options = null)
    {
        Notifier.StartThread();
        using var arena = new Arena();
        Bytes clusterId = options?.ClusterId ?? "", tlsDirectory = options?.TlsDirectory ?? "";
        // In the C API, 0 selects the default.
        var cacheMemoryBytes = options?.CacheMemoryBytes is { } limit ? Math.Max(limit, 1) : 0;
        var native = new NativeConnectOptions(
            arena.CopyBytes(clusterId.Span), arena.CopyBytes(tlsDirectory.Span), cacheMemoryBytes);
        return new(tillerkv_connect(addresses, native).TakeHandle());
    }

    /// <summary>By default, the snapshot includes every commit that was acknowledged before the call.</summary>
    /// <param name="version">Reads at this version, with no leader.</param>
    /// <param name="allowStale">Reads at the newest version that the node knows, with no leader.</param>
    /// <param name="timeout">Bounds the call, and each read of the snapshot.</param>
    /// <param name="cancellationToken">Ends only this call.</param>
    public unsafe Task<Snapshot> SnapshotAsync(
        ulong? version = null, bool allowStale = false, TimeSpan? timeout = null,
        CancellationToken cancellationToken = default)
    {
        var givenVersion = version ?? 0;
        return tillerkv_open_snapshot(Handle, version is null ? null : &givenVersion, allowStale, timeout)
            .TakeResultAsync(result => new Snapshot(new(result.Number)), cancellationToken);
    }

    /// <summary>Yields each commit after a version that wrote in the range, once and in version order.</summary>
    /// <remarks>A read fails with TransactionTooOld if the log no longer holds the commits after the cursor.</remarks>
    public ElementReader<ChangeBatch> ReadChanges(KeyRange range, ulong afterVersion, ulong? untilVersion = null)
    {
        var feed = tillerkv_read_changes(Handle, range.Begin, range.End, afterVersion, untilVersion ?? ulong.MaxValue);
        return new(
            feed.TakeHandle(), result => result.Elements.ConvertAll((NativeChangeBatch next) => next.CopyBatch()),
            new());
    }

    /// <summary>The outcome is final: an undecided sequence is aborted.</summary>
    public async Task<Outcome> GetOutcomeAsync(
        CommitId commitId, TimeSpan? timeout = null, CancellationToken cancellationToken = default)
    {
        cancellationToken.ThrowIfCancellationRequested();
        using var arena = new Arena();
        var version = await tillerkv_get_outcome(Handle, arena.CopyId(commitId), timeout)
            .TakeNumberAsync(cancellationToken).ConfigureAwait(false);
        return version == 0 ? default : new(IsCommitted: true, version);
    }

    /// <summary>Discards the outcomes of the client ID through the sequence.</summary>
    public Task AcknowledgeOutcomesAsync(
        CommitId commitId, TimeSpan? timeout = null, CancellationToken cancellationToken = default)
    {
        if (cancellationToken.IsCancellationRequested) return Task.FromCanceled(cancellationToken);
        using var arena = new Arena();
        return tillerkv_acknowledge_outcomes(Handle, arena.CopyId(commitId), timeout)
            .TakeNumberAsync(cancellationToken);
    }

    /// <summary>Fences the session of the ID, discards its outcomes, and removes it from the system rows.</summary>
    /// <remarks>A cancellation has no effect once the call has started.</remarks>
    public Task DeleteClientAsync(
        Bytes clientId, TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        cancellationToken.IsCancellationRequested
            ? Task.FromCanceled(cancellationToken)
            : tillerkv_delete_client(Handle, clientId, timeout).TakeNumberAsync(cancellationToken);

    /// <summary>
    /// Fences the older sessions of the ID. After an unknown outcome or a cancellation, it may have done so.
    /// </summary>
    public Task<Session> OpenSessionAsync(
        Bytes clientId, SessionOptions? options = null, CancellationToken cancellationToken = default)
    {
        if (cancellationToken.IsCancellationRequested) return Task.FromCanceled<Session>(cancellationToken);
        options ??= new();
        using var arena = new Arena();
        var future = tillerkv_open_session(
            Handle, options.ExportRequest(arena, new(clientId)), options.ExportOptions());
        GC.KeepAlive(options);
        return future.TakeResultAsync(
            result => new Session(result.GetElement<NativeSession>(), this), cancellationToken);
    }

    /// <summary>
    /// Opens many sessions with the capacity that commits leave, and yields a result for each, as they finish.
    /// </summary>
    /// <remarks>Disposing the result stops the opening, and closes the sessions that it has not yielded.</remarks>
    public unsafe ElementReader<SessionResult> OpenSessions(
        IEnumerable<SessionRequest> requests, SessionOptions? options = null)
    {
        SessionResult ConvertResult(NativeSession native) => native.Error == 0
            ? new(native.ClientId.CopyBytes(), new(native, this), null)
            : new(native.ClientId.CopyBytes(), null, NativeError.CreateException(native.Error));
        // A session that is only dropped keeps its owner.
        static void CloseSession(SessionResult unread)
        {
            using var session = unread.Session?.Handle;
            if (session is not null) tillerkv_free_future(tillerkv_close_session(session, default));
        }
        options ??= new();
        using var arena = new Arena();
        var requestArray = requests.ToArray();
        var nativeRequests = arena.CopyArray(requestArray, request => options.ExportRequest(arena, request));
        var stream = tillerkv_open_sessions(Handle, nativeRequests, requestArray.Length, options.ExportOptions())
            .TakeHandle();
        GC.KeepAlive(options);
        return new(
            stream, result => result.Elements.ConvertAll<NativeSession, SessionResult>(ConvertResult), new(),
            CloseSession);
    }

    /// <summary>Yields the events of all open sessions. Unread events of one kind and session coalesce.</summary>
    public ElementReader<SessionEvent> ReadSessionEvents() => new(
        tillerkv_read_session_events(Handle).TakeHandle(),
        result =>
            result.Elements.ConvertAll((NativeSession native) => new SessionEvent(new(native, this), native.EventKind)),
        unreadEvents);

    /// <summary>Ends an older lease of that name. A cancellation has no effect once the call has started.</summary>
    public Task<OwnerLease> OpenLeaseAsync(
        Bytes name, LeaseOptions? options = null, CancellationToken cancellationToken = default)
    {
        if (cancellationToken.IsCancellationRequested) return Task.FromCanceled<OwnerLease>(cancellationToken);
        options ??= new();
        using var arena = new Arena();
        var native = new NativeLeaseOptions(
            options.Ttl, arena.CopyBytes(options.Value.Span), options.ManualRenewal, options.Timeout);
        return tillerkv_open_lease(Handle, name, native).TakeResultAsync(
            result => new OwnerLease(new(result.Number), result.Elements.CopyLeases()[0], this), cancellationToken);
    }

    /// <summary>Ends the lease, if it is live. A cancellation has no effect once the call has started.</summary>
    public Task RevokeLeaseAsync(
        ulong leaseId, TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        cancellationToken.IsCancellationRequested
            ? Task.FromCanceled(cancellationToken)
            : tillerkv_revoke_lease(Handle, leaseId, timeout).TakeNumberAsync(cancellationToken);

    /// <summary>Yields the live leases, and the ended ones that still own sessions, by ascending ID.</summary>
    public Task<LeaseRecord[]> ListLeasesAsync(
        TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_list_leases(Handle, timeout)
            .TakeResultAsync(result => result.Elements.CopyLeases(), cancellationToken);

    /// <summary>
    /// Yields the records of <see cref="ListLeasesAsync"/>, and then one for each later opening and end of a lease.
    /// </summary>
    public ElementReader<LeaseRecord> WatchLeases() =>
        new(tillerkv_watch_leases(Handle).TakeHandle(), result => result.Elements.CopyLeases(), new());

    /// <summary>Yields null unless a live lease owns the client ID.</summary>
    public Task<LeaseRecord?> GetOwnerAsync(
        Bytes clientId, TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_get_owner(Handle, clientId, timeout)
            .TakeResultAsync(result => result.Elements.CopyLeases().FirstOrDefault(), cancellationToken);

    /// <summary>
    /// Yields the client IDs that the live or ended lease owns, or one of several disjoint parts of them.
    /// </summary>
    public Task<byte[][]> ListSessionsAsync(
        ulong leaseId, int partIndex = 0, int partCount = 1, TimeSpan? timeout = null,
        CancellationToken cancellationToken = default) =>
        tillerkv_list_sessions(Handle, leaseId, checked((uint)partIndex), checked((uint)partCount), timeout)
            .TakeResultAsync(result => result.Elements.CopyByteStrings(), cancellationToken);

    /// <summary>Ends an older host of that name. A cancellation has no effect once the call has started.</summary>
    public Task<ActorHost> OpenActorHostAsync(
        Bytes actorSet, Bytes name, ActorHostOptions? options = null, CancellationToken cancellationToken = default)
    {
        if (cancellationToken.IsCancellationRequested) return Task.FromCanceled<ActorHost>(cancellationToken);
        using var arena = new Arena();
        var native = (options ?? new()).ExportOptions(arena);
        return tillerkv_open_actor_host(Handle, actorSet, name, native).TakeResultAsync(
            result => new ActorHost(new(result.Number), result.Elements.CopyLeases()[0], this), cancellationToken);
    }

    /// <summary>Yields the probable host of the actor from memory, or null while it has none.</summary>
    public Task<LeaseRecord?> LocateActorAsync(
        Bytes actorSet, Bytes actorId, TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_locate_actor(Handle, actorSet, actorId, timeout)
            .TakeResultAsync(result => result.Elements.CopyLeases().FirstOrDefault(), cancellationToken);

    public Task<ActorHostRecord[]> ListActorHostsAsync(
        Bytes actorSet, TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_list_actor_hosts(Handle, actorSet, timeout).TakeResultAsync(
            result => result.Elements.ConvertAll(
                (NativeHostRecord host) =>
                    new ActorHostRecord(host.Lease.CopyRecord(), host.GroupCount, host.IsDraining)),
            cancellationToken);

    public Statistics GetStatistics() =>
        tillerkv_get_statistics(Handle).TakeResult(result => result.GetElement<Statistics>());

    /// <summary>
    /// Refuses further runs and commits, waits for the earlier ones, and then closes the sessions and owner leases.
    /// </summary>
    /// <param name="timeout">Limits the wait. By default, only the timeouts of the earlier calls do.</param>
    public async Task CloseAsync(TimeSpan? timeout = null)
    {
        await tillerkv_finish_calls(Handle, timeout).TakeNumberAsync(CancellationToken.None).ConfigureAwait(false);
        await Task.Run(() => tillerkv_close_database(Handle, TimeSpan.Zero).ThrowIfFailed()).ConfigureAwait(false);
    }

    /// <summary>Does what <see cref="CloseAsync"/> does.</summary>
    public ValueTask DisposeAsync() => new(CloseAsync());

    /// <summary>Blocks for what <see cref="CloseAsync"/> does.</summary>
    public void Dispose() => tillerkv_close_database(Handle, default).ThrowIfFailed();
}
