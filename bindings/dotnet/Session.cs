namespace TillerKv;

/// <summary>One generation of a client ID. Its commits fail once a newer session has been opened.</summary>
/// <remarks>
/// With cached ranges, concurrent calls of RunAsync execute in call order. Each function starts when the previous
/// one's commit has been submitted, and sees its writes. Garbage collection closes a session.
/// </remarks>
public sealed class Session : TransactionSource, IAsyncDisposable
{
    internal Session(NativeSession native, Database owner) : base(new(native.Handle), native.HasCacheRanges) =>
        (ClientId, Generation, Owner) = (native.ClientId.CopyBytes(), native.Generation, owner);

    public Bytes ClientId { get; }
    public ulong Generation { get; }

    /// <summary>The highest sequence that was committed before the session opened, or by it since; 0 if none.</summary>
    public ulong LastCommittedSequence => tillerkv_get_last_committed_sequence(Handle);

    internal override Database Owner { get; }

    /// <summary>Yields the cached rows, which may miss the newest commits of other clients.</summary>
    /// <remarks>It waits only while the cache is behind, by default for at most 1 s.</remarks>
    public Task<CachedSnapshot> GetCachedSnapshotAsync(
        TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_get_cached_snapshot(Handle, timeout)
            .TakeResultAsync(result => new CachedSnapshot(new(result.Number)), cancellationToken);

    /// <summary>Completes once a newer session has been opened. A timeout does not prove that there is none.</summary>
    public Task WaitUntilFencedAsync(TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_wait_until_fenced(Handle, timeout).TakeNumberAsync(cancellationToken);

    /// <summary>
    /// Refuses further calls, waits for the earlier ones, frees the cache, and releases the client ID from its lease.
    /// </summary>
    /// <remarks>After a timeout, the closing continues in the background.</remarks>
    public Task CloseAsync(TimeSpan? timeout = null) => tillerkv_close_session(Handle, timeout).TakeClosingAsync();

    /// <summary>Closes it, and writes an error of that to standard error instead of throwing it.</summary>
    public ValueTask DisposeAsync() => ProcessExit.LogDisposalError(CloseAsync(), "session");
}
