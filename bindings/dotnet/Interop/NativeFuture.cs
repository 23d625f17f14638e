namespace TillerKv.Interop;

/// <summary>A tillerkv_future*. The methods whose names start with Take free it.</summary>
internal readonly record struct NativeFuture(nint Pointer)
{
    /// <summary>Blocks until the future is complete.</summary>
    public unsafe T GetResult<T>(Func<NativeResult, T> convert, CancellationToken cancellationToken = default)
    {
        var result = *tillerkv_wait_for_result(this);
        if (result.Error == 0) return convert(result);
        var exception = NativeError.CreateException(result.Error);
        throw exception.Code == ErrorCode.Cancelled && cancellationToken.IsCancellationRequested
            ? new OperationCanceledException(exception.Message, exception, cancellationToken)
            : exception;
    }

    public T TakeResult<T>(Func<NativeResult, T> convert, CancellationToken cancellationToken = default)
    {
        try
        {
            return GetResult(convert, cancellationToken);
        }
        finally
        {
            tillerkv_free_future(this);
        }
    }

    public NativeHandle TakeHandle() => new(TakeResult(result => result.Number));

    /// <summary>Yields the operation's own result, also after a cancellation.</summary>
    public async Task<T> TakeResultAsync<T>(Func<NativeResult, T> convert, CancellationToken cancellationToken)
    {
        await WaitAsync(cancellationToken).ConfigureAwait(false);
        return TakeResult(convert, cancellationToken);
    }

    /// <summary>Ends when the future is complete. The token only cancels its operation.</summary>
    public async Task WaitAsync(CancellationToken cancellationToken)
    {
        if (IsComplete()) return;
        using var registration = cancellationToken.UnsafeRegister(
            future => tillerkv_cancel_future((NativeFuture)future!), this);
        await Notifier.RequestNotification(this).ConfigureAwait(false);
    }

    public Task<ulong> TakeNumberAsync(CancellationToken cancellationToken) =>
        TakeResultAsync(result => result.Number, cancellationToken);

    /// <summary>For the close of a session or a lease, which the close of its database has already done.</summary>
    public async Task TakeClosingAsync()
    {
        try
        {
            await TakeNumberAsync(CancellationToken.None).ConfigureAwait(false);
        }
        catch (TillerKvException error) when (error.Code == ErrorCode.Closed)
        {
        }
    }

    private unsafe bool IsComplete() => tillerkv_get_result(this) != null;
}
