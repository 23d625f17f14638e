// The structures of tillerkv_c.h. An `nint` is a pointer or a size_t.
using System.Runtime.InteropServices;

namespace TillerKv.Interop;

internal readonly record struct NativeBool(byte Value)
{
    public static implicit operator NativeBool(bool flag) => new(flag ? (byte)1 : (byte)0);
    public static implicit operator bool(NativeBool flag) => flag.Value != 0;
}

internal readonly record struct NativeTimeout(long Nanoseconds)
{
    public static implicit operator NativeTimeout(TimeSpan? timeout) => new(timeout switch
    {
        null => 0,
        _ when timeout == Timeout.InfiniteTimeSpan => long.MaxValue,
        { Ticks: <= 0 } => -1,
        { Ticks: var ticks } =>
            Math.Min(ticks, long.MaxValue / TimeSpan.NanosecondsPerTick) * TimeSpan.NanosecondsPerTick,
    });
}

internal readonly unsafe record struct NativeBytes(nint Data, nint Size)
{
    public ReadOnlySpan<byte> Span => new((void*)Data, (int)Size);

    public byte[] CopyBytes() => Span.ToArray();
    public byte[]? CopyOptionalBytes() => Data == 0 ? null : CopyBytes();
}

/// <summary>A pointer and an element count.</summary>
internal readonly unsafe record struct NativeArray(nint Elements, nint Count)
{
    public ReadOnlySpan<T> GetSpan<T>() where T : unmanaged => new((void*)Elements, (int)Count);

    public T[] ConvertAll<TElement, T>(Func<TElement, T> convert) where TElement : unmanaged
    {
        var elements = GetSpan<TElement>();
        var converted = new T[elements.Length];
        for (var index = 0; index < converted.Length; ++index) converted[index] = convert(elements[index]);
        return converted;
    }

    public Row[] CopyRows() => ConvertAll((NativeRow row) => new Row(row.Key.CopyBytes(), row.Value.CopyBytes()));
    public LeaseRecord[] CopyLeases() => ConvertAll((NativeLeaseRecord lease) => lease.CopyRecord());
    public byte[][] CopyByteStrings() => ConvertAll((NativeBytes bytes) => bytes.CopyBytes());
}

internal readonly record struct NativeResult(nint Error, ulong Number, NativeArray Elements)
{
    public T GetElement<T>() where T : unmanaged => Elements.GetSpan<T>()[0];
}

internal readonly record struct NativeCommitId(NativeBytes ClientId, ulong Sequence)
{
    public CommitId? CopyId() => Sequence == 0 ? null : new(ClientId.CopyBytes(), Sequence);
}

internal readonly record struct NativeLeaseRecord(ulong Id, NativeBytes Name, NativeBytes Value, bool IsLive)
{
    public LeaseRecord CopyRecord() => new(Id, Name.CopyBytes(), Value.CopyBytes(), IsLive);
}

internal readonly record struct NativeError(
    ErrorCode Code, bool IsRetryable, nint Message, NativeCommitId CommitId, ulong Version, NativeBytes ConflictBegin,
    NativeBytes ConflictEnd, NativeLeaseRecord Owner)
{
    public static unsafe TillerKvException CreateException(nint pointer)
    {
        var error = *(NativeError*)pointer;
        var conflictRange = new KeyRange(error.ConflictBegin.CopyBytes(), error.ConflictEnd.CopyBytes());
        return new(error.Code, Marshal.PtrToStringUTF8(error.Message)!)
        {
            IsRetryable = error.IsRetryable,
            CommitId = error.CommitId.CopyId(),
            Version = error.Version == 0 ? null : error.Version,
            ConflictRange = error.Code == ErrorCode.Conflict ? conflictRange : null,
            Owner = error.Owner.Id == 0 ? null : error.Owner.CopyRecord(),
        };
    }
}

/// <summary>A returned tillerkv_error*.</summary>
internal readonly record struct NativeStatus(nint Error)
{
    public void ThrowIfFailed()
    {
        if (Error == 0) return;
        var exception = NativeError.CreateException(Error);
        tillerkv_free_error(this);
        throw exception;
    }
}

internal readonly record struct NativeConnectOptions(
    NativeBytes ClusterId, NativeBytes TlsDirectory, ulong CacheMemoryBytes);
internal readonly record struct NativeRange(NativeBytes Begin, NativeBytes End, uint Limit, bool IsReverse);
internal readonly record struct NativeRow(NativeBytes Key, NativeBytes Value);
internal readonly record struct NativeReadResult(nint Values, nint Ranges);
internal readonly record struct NativeRunOutcome(
    bool IsKnown, bool IsCommitted, NativeCommitId CommitId, ulong Version);
internal readonly record struct NativeSessionRequest(NativeBytes ClientId, NativeArray CacheRanges);
internal readonly record struct NativeSessionOptions(
    ulong PipelineDepth, nint Lease, ulong ExpectedOwner, NativeTimeout Timeout);
internal readonly record struct NativeSession(
    ulong Handle, NativeBytes ClientId, ulong Generation, bool HasCacheRanges, nint Error, SessionEventKind EventKind);
internal readonly record struct NativeLeaseOptions(
    NativeTimeout Ttl, NativeBytes Value, bool HasManualRenewal, NativeTimeout Timeout);
internal readonly record struct NativeHostOptions(
    NativeBytes Value, NativeTimeout Ttl, NativeTimeout IdleTimeout, NativeArray CachePrefixes,
    NativeBytes RequestPrefix, ulong RequestHistory, ulong MaxPoolSize, ulong PipelineDepth, NativeTimeout Timeout);
internal readonly record struct NativeHostEvent(ActorHostEventKind Kind, NativeBytes ActorId);
internal readonly record struct NativeHostRecord(NativeLeaseRecord Lease, int GroupCount, bool IsDraining);
internal readonly record struct NativeMessage(NativeBytes Value, NativeBytes MessageId, int AttemptCount);

internal readonly record struct NativeMutation(
    MutationType Type, NativeBytes Key, NativeBytes Value, NativeBytes End, long Delta)
{
    public Mutation CopyMutation() =>
        new(Type, Key.CopyBytes(), Value.CopyOptionalBytes(), End.CopyOptionalBytes(), Delta);
}

internal readonly record struct NativeChange(
    ulong Version, long CommitTimeMs, NativeBytes ClientId, NativeBytes Annotation, NativeArray Mutations)
{
    public Change CopyChange() => new(
        Version, DateTimeOffset.FromUnixTimeMilliseconds(CommitTimeMs), ClientId.CopyBytes(), Annotation.CopyBytes(),
        Mutations.ConvertAll((NativeMutation mutation) => mutation.CopyMutation()));
}

internal readonly record struct NativeChangeBatch(NativeArray Changes, ulong Version)
{
    public ChangeBatch CopyBatch() => new(Changes.ConvertAll((NativeChange change) => change.CopyChange()), Version);
}

internal enum ElementKind { Null, Bytes, Text, Tuple, Integer, BigInteger, Float, Double, Boolean, Uuid, Versionstamp }

internal readonly record struct NativeElement(
    ElementKind Kind, float FloatValue = 0, double DoubleValue = 0, long Integer = 0, NativeBytes Bytes = default);
