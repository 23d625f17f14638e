namespace TillerKv;

/// <summary>The handle of a transaction or a snapshot, with the checks of each call on it.</summary>
/// <param name="handle">Released by the owner of this object.</param>
/// <param name="run">Set only for an attempt of RunAsync.</param>
internal sealed class ReaderCore(NativeHandle handle, RunState? run)
{
    private const string LateCallMessage =
        "the transaction was used after the function of RunAsync had ended: await every task";

    private volatile bool hasFunctionSucceeded;

    public NativeHandle Handle => handle;

    public static byte[]? CopyValue(NativeResult result) => result.GetElement<NativeBytes>().CopyOptionalBytes();

    /// <summary>Makes the commit fail if a task is known to outlive the function.</summary>
    public void RecordFunctionSuccess()
    {
        hasFunctionSucceeded = true;
        if (run!.HasLateCall) tillerkv_invalidate_transaction(handle, LateCallMessage);
    }

    public NativeHandle BeginCall(Bytes argument) => BeginCall(argument.IsValid);
    public NativeHandle BeginCall(Bytes first, Bytes second) => BeginCall(first.IsValid && second.IsValid);

    /// <summary>
    /// Makes the commit fail if the call will throw for an argument, because the caller may catch that.
    /// </summary>
    public NativeHandle BeginCall(bool hasValidArguments)
    {
        if (hasFunctionSucceeded)
        {
            run!.HasLateCall = true;
            try
            {
                tillerkv_invalidate_transaction(handle, LateCallMessage); // No effect once the commit has started.
            }
            catch (ObjectDisposedException)
            {
            }
            var error = new TillerKvException(ErrorCode.InvalidArgument, LateCallMessage);
            // Nobody awaits the task that gets this exception.
            Console.Error.WriteLine($"tillerkv: {error.Message}\n{Environment.StackTrace}");
            throw error;
        }
        if (!hasValidArguments) tillerkv_invalidate_transaction(handle, "an earlier call had an invalid argument");
        return handle;
    }

    public NativeFuture StartGet(Bytes key, bool isSnapshot) => tillerkv_get(BeginCall(key), key, isSnapshot);

    public unsafe (NativeFuture, Func<NativeResult, ReadResult>) StartRead(
        IEnumerable<Bytes> keys, IEnumerable<RangeRead> ranges, bool isSnapshot)
    {
        BeginCall(hasValidArguments: true);
        using var arena = new Arena();
        try
        {
            var (keyArray, rangeArray) = (keys.ToArray(), ranges.ToArray());
            var (keyCount, rangeCount) = (keyArray.Length, rangeArray.Length);
            var nativeKeys = arena.CopyArray(keyArray, key => arena.CopyBytes(key.Span));
            var nativeRanges = arena.CopyArray(rangeArray, read => CopyRange(arena, read));
            var future = tillerkv_read(handle, nativeKeys, keyCount, nativeRanges, rangeCount, isSnapshot);
            return (future, result => CopyResult(result.GetElement<NativeReadResult>(), keyCount, rangeCount));
        }
        catch
        {
            BeginCall(hasValidArguments: false);
            throw;
        }
    }

    public Task<T> AwaitRead<T>(
        NativeFuture future, Func<NativeResult, T> convert, CancellationToken cancellationToken) =>
        future.TakeResultAsync(convert, cancellationToken.CanBeCanceled ? cancellationToken : run?.Token ?? default);

    private static NativeRange CopyRange(Arena arena, RangeRead read)
    {
        ArgumentOutOfRangeException.ThrowIfNegative(read.Limit);
        return new(arena.CopyBytes(read.Range.Begin.Span), arena.CopyBytes(read.Range.End.Span), (uint)read.Limit,
            read.Reverse);
    }

    private static ReadResult CopyResult(NativeReadResult result, int keyCount, int rangeCount) => new(
        new NativeArray(result.Values, keyCount).ConvertAll((NativeBytes value) => value.CopyOptionalBytes()),
        new NativeArray(result.Ranges, rangeCount).ConvertAll((NativeArray rows) => rows.CopyRows()));
}
