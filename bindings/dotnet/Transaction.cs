namespace TillerKv;

/// <summary>
/// Buffers writes until its commit, and its reads see them. After a call with an invalid argument, the commit fails.
/// </summary>
public sealed class Transaction : Reader, IDisposable
{
    private volatile bool hasStartedCommit;

    internal Transaction(NativeHandle handle, TransactionSource source, RunState? run)
        : base(new(handle, run)) =>
        Source = source;

    /// <summary>A view whose reads cause no conflict: the transaction commits even if they are outdated.</summary>
    public Reader WithoutConflicts => new(Core, isSnapshot: true);

    /// <summary>Null until a read has chosen the snapshot.</summary>
    public ulong? SnapshotVersion => tillerkv_get_read_version(Core.Handle) is > 0 and var version ? version : null;

    /// <summary>Null before the commit, and for a read-only transaction.</summary>
    public CommitId? CommitId =>
        tillerkv_get_commit_id(Core.Handle).TakeResult(result => result.GetElement<NativeCommitId>().CopyId());

    private TransactionSource Source { get; }

    public void Set(Bytes key, Bytes value) => tillerkv_set(Core.BeginCall(key, value), key, value).ThrowIfFailed();

    public void Clear(Bytes key) => tillerkv_clear(Core.BeginCall(key), key).ThrowIfFailed();

    public void ClearRange(KeyRange range) =>
        tillerkv_clear_range(Core.BeginCall(range.Begin, range.End), range.Begin, range.End).ThrowIfFailed();

    /// <summary>Adds to a little-endian int64 without reading it. An absent key is 0, and overflow wraps.</summary>
    public void Add(Bytes key, long delta) => tillerkv_add(Core.BeginCall(key), key, delta).ThrowIfFailed();

    /// <summary>Raises the integer of <see cref="Add"/> without reading it. An absent key takes the value.</summary>
    public void SetMax(Bytes key, long value) => tillerkv_set_max(Core.BeginCall(key), key, value).ThrowIfFailed();

    /// <summary>Lowers the integer of <see cref="Add"/> without reading it. An absent key takes the value.</summary>
    public void SetMin(Bytes key, long value) => tillerkv_set_min(Core.BeginCall(key), key, value).ThrowIfFailed();

    /// <summary>
    /// Sets the key with its 8 bytes at <paramref name="offset"/> replaced by the big-endian commit version.
    /// </summary>
    public void SetVersionstampedKey(Bytes key, int offset, Bytes value) =>
        tillerkv_set_versionstamped_key(Core.BeginCall(key, value), key, (uint)offset, value).ThrowIfFailed();

    /// <summary>
    /// Sets a key under <paramref name="prefix"/> that sorts in commit order. Appends never conflict.
    /// </summary>
    public void AppendRow(Bytes prefix, Bytes value) =>
        tillerkv_append_row(Core.BeginCall(prefix, value), prefix, value).ThrowIfFailed();

    /// <summary>Logs up to 256 bytes with the commit's writes. The last call counts.</summary>
    public void SetAnnotation(Bytes annotation) =>
        tillerkv_set_annotation(Core.BeginCall(annotation), annotation).ThrowIfFailed();

    /// <summary>Makes the transaction conflict as if it had read the range at its snapshot.</summary>
    public void AddReadConflictRange(KeyRange range) =>
        tillerkv_add_read_conflict_range(Core.BeginCall(range.Begin, range.End), range.Begin, range.End)
            .ThrowIfFailed();

    /// <summary>Adds a message for ConsumeAsync. No consumer receives it before <paramref name="deliverAt"/>.</summary>
    public void Enqueue(Bytes queue, Bytes value, DateTimeOffset? deliverAt = null) =>
        tillerkv_enqueue(Core.BeginCall(queue, value), queue, value, ConvertTime(deliverAt), default).ThrowIfFailed();

    /// <summary>Adds a message that replaces the pending one with <paramref name="messageId"/>.</summary>
    public void Enqueue(Bytes queue, Bytes value, Bytes messageId, DateTimeOffset? deliverAt = null)
    {
        var handle = Core.BeginCall(queue.IsValid && value.IsValid && messageId.IsValid);
        using var arena = new Arena();
        tillerkv_enqueue(handle, queue, value, ConvertTime(deliverAt), arena.CopyBytes(messageId.Span)).ThrowIfFailed();
    }

    public void CancelMessage(Bytes queue, Bytes messageId) =>
        tillerkv_cancel_message(Core.BeginCall(queue, messageId), queue, messageId).ThrowIfFailed();

    /// <summary>Yields the commit version. After an unknown outcome, another call resends the same commit.</summary>
    /// <param name="commitId">The caller's own ID, whose outcome is stored until it is acknowledged.</param>
    /// <param name="timeout">Default: that of Begin.</param>
    /// <param name="cancellationToken">
    /// Prevents a first commit without an own ID from starting, and has no other effect.
    /// </param>
    public ValueTask<ulong> CommitAsync(
        CommitId? commitId = null, TimeSpan? timeout = null, CancellationToken cancellationToken = default)
    {
        // OperationCanceledException says that no copy of the commit can take effect.
        if (cancellationToken.IsCancellationRequested && commitId is null && !hasStartedCommit)
        {
            return ValueTask.FromCanceled<ulong>(cancellationToken);
        }
        hasStartedCommit = true;
        var call = new AcceptedCall<ulong>(
            Source.Owner, () => StartCommit(commitId, timeout).TakeNumberAsync(CancellationToken.None));
        return new(call, 0);
    }

    /// <summary>Frees a transaction from Begin, and discards its writes unless a commit has started.</summary>
    public void Dispose() => Core.Handle.Dispose();

    private static long ConvertTime(DateTimeOffset? time) =>
        time is { } given ? given.ToUnixTimeMilliseconds() + Math.Sign(given.Ticks % TimeSpan.TicksPerMillisecond) : 0;

    private unsafe NativeFuture StartCommit(CommitId? commitId, TimeSpan? timeout)
    {
        if (commitId is null) return tillerkv_commit(Core.BeginCall(hasValidArguments: true), null, timeout);
        var handle = Core.BeginCall(commitId.ClientId);
        using var arena = new Arena();
        var nativeId = arena.CopyId(commitId);
        return tillerkv_commit(handle, &nativeId, timeout);
    }
}
