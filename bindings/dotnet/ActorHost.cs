namespace TillerKv;

/// <summary>Runs the calls of the actors that this process owns; see docs/actor-hosts.md.</summary>
public sealed class ActorHost : IAsyncDisposable
{
    private readonly NativeHandle handle;
    private readonly Database database;
    // Other readers continue with the events that an abandoned one has left.
    private readonly ElementBuffer<ActorHostEvent> unreadEvents = new();

    internal ActorHost(NativeHandle handle, LeaseRecord lease, Database database) =>
        (this.handle, Lease, this.database) = (handle, lease, database);

    public LeaseRecord Lease { get; }

    /// <summary>Runs the function as a cached session does, in the order of the actor's calls.</summary>
    /// <remarks>
    /// With <see cref="ErrorCode.NotOwner"/> nothing was written, and the exception's Owner is the probable host.
    /// </remarks>
    public ValueTask<T> RunAsync<T>(
        Bytes actorId, Func<Transaction, Task<T>> function, ActorCallOptions? options = null,
        CancellationToken cancellationToken = default)
    {
        using var call = CreateCall(actorId, requestId: null, options);
        return call.RunAsync(function, options?.Timeout, options?.Record, cancellationToken);
    }

    /// <inheritdoc cref="RunAsync{T}(Bytes, Func{Transaction, Task{T}}, ActorCallOptions?, CancellationToken)"/>
    public ValueTask RunAsync(
        Bytes actorId, Func<Transaction, Task> function, ActorCallOptions? options = null,
        CancellationToken cancellationToken = default)
    {
        using var call = CreateCall(actorId, requestId: null, options);
        return call.RunAsync(function, options?.Timeout, options?.Record, cancellationToken);
    }

    /// <inheritdoc cref="RunAsync{T}(Bytes, Func{Transaction, Task{T}}, ActorCallOptions?, CancellationToken)"/>
    public ValueTask<T> RunAsync<T>(
        Bytes actorId, Func<Transaction, T> function, ActorCallOptions? options = null,
        CancellationToken cancellationToken = default)
    {
        using var call = CreateCall(actorId, requestId: null, options);
        return call.RunAsync(function, options?.Timeout, options?.Record, cancellationToken);
    }

    /// <inheritdoc cref="RunAsync{T}(Bytes, Func{Transaction, Task{T}}, ActorCallOptions?, CancellationToken)"/>
    public ValueTask RunAsync(
        Bytes actorId, Action<Transaction> function, ActorCallOptions? options = null,
        CancellationToken cancellationToken = default)
    {
        using var call = CreateCall(actorId, requestId: null, options);
        return call.RunAsync(function, options?.Timeout, options?.Record, cancellationToken);
    }

    /// <summary>Like RunAsync, but takes effect at most once for each request ID, on any host.</summary>
    /// <remarks>
    /// The function yields null or up to 1,024 bytes. A repetition yields that result without calling the function.
    /// The request IDs of an actor must grow in byte order.
    /// </remarks>
    public ValueTask<byte[]?> RunRequestAsync(
        Bytes actorId, Bytes requestId, Func<Transaction, Task<byte[]?>> function, ActorCallOptions? options = null,
        CancellationToken cancellationToken = default)
    {
        async Task<byte[]?> RunAttempt(Transaction tx)
        {
            var lookup = tillerkv_find_request_result(tx.Core.Handle);
            var stored = await tx.Core.AwaitRead(lookup, CopyStoredResults, cancellationToken).ConfigureAwait(false);
            if (stored is [var storedResult]) return storedResult;
            var result = await function(tx).ConfigureAwait(false);
            using var arena = new Arena();
            tillerkv_store_request_result(tx.Core.Handle, result is null ? default : arena.CopyBytes(result))
                .ThrowIfFailed();
            return result;
        }
        using var call = CreateCall(actorId, requestId, options);
        return call.RunAsync(RunAttempt, options?.Timeout, options?.Record, cancellationToken);
    }

    /// <summary>Like that of a session. It fails unless the actor is active and the host is confirmed.</summary>
    public Task<CachedSnapshot> GetCachedSnapshotAsync(
        Bytes actorId, TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_get_actor_snapshot(handle, actorId, timeout)
            .TakeResultAsync(result => new CachedSnapshot(new(result.Number)), cancellationToken);

    /// <summary>Frees the actor's cache after its calls, and does not wait.</summary>
    public void Deactivate(Bytes actorId) => tillerkv_deactivate_actor(handle, actorId).ThrowIfFailed();

    /// <summary>The events end after the host's close. Equal unread events coalesce.</summary>
    public ElementReader<ActorHostEvent> ReadEvents() => new(
        tillerkv_read_host_events(handle).TakeHandle(),
        result => result.Elements.ConvertAll(
            (NativeHostEvent native) => new ActorHostEvent(native.ActorId.CopyOptionalBytes(), native.Kind)),
        unreadEvents);

    public ActorHostStatistics GetStatistics() =>
        tillerkv_get_host_statistics(handle).TakeResult(result => result.GetElement<ActorHostStatistics>());

    /// <summary>Completes once the other hosts have taken the actors of this one.</summary>
    public Task DrainAsync(TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_drain_host(handle, timeout).TakeNumberAsync(cancellationToken);

    /// <summary>Drains the host, waits for its calls, and ends its lease.</summary>
    public Task CloseAsync(TimeSpan? timeout = null) => tillerkv_close_host(handle, timeout).TakeClosingAsync();

    /// <summary>Closes it, and writes an error of that to standard error instead of throwing it.</summary>
    public ValueTask DisposeAsync() => ProcessExit.LogDisposalError(CloseAsync(), "actor host");

    private static byte[]?[] CopyStoredResults(NativeResult result) =>
        result.Elements.ConvertAll((NativeBytes bytes) => bytes.CopyOptionalBytes());

    private unsafe ActorCall CreateCall(Bytes actorId, Bytes? requestId, ActorCallOptions? options)
    {
        using var arena = new Arena();
        Bytes[] keys = [.. options?.Prefetch ?? []];
        var nativeKeys = arena.CopyArray(keys, key => arena.CopyBytes(key.Span));
        var nativeId = requestId is { } id ? arena.CopyBytes(id.Span) : default;
        var creation = tillerkv_create_actor_call(handle, actorId, nativeId, nativeKeys, keys.Length);
        return new(creation.TakeHandle(), database);
    }

    // A run needs its handle only until RunAsync has returned.
    private sealed class ActorCall(NativeHandle handle, Database owner)
        : TransactionSource(handle, isCached: true), IDisposable
    {
        internal override Database Owner => owner;

        public void Dispose() => Handle.Dispose();
    }
}
