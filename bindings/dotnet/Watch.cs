namespace TillerKv;

/// <summary>
/// Runs until its rows change, or until it is disposed or garbage-collected. By default it has no timeout.
/// </summary>
/// <remarks>RunAsync cancels the watches of the attempts that it discards.</remarks>
[System.Diagnostics.CodeAnalysis.SuppressMessage(
    "Usage", "CA1816", Justification = "Only the finalizer frees the future.")]
public sealed class Watch : IDisposable
{
    private readonly NativeFuture future;
    private readonly Task completion;

    internal Watch(NativeFuture future) => (this.future, completion) = (future, Notifier.RequestNotification(future));

    ~Watch() => tillerkv_free_future(future);

    /// <summary>Yields a version at which the rows differ. Call it after RunAsync has ended.</summary>
    /// <param name="cancellationToken">Ends only this call, and not the watch.</param>
    public async Task<ulong> WaitAsync(CancellationToken cancellationToken = default)
    {
        try
        {
            await completion.WaitAsync(cancellationToken).ConfigureAwait(false);
            return future.GetResult(result => result.Number, CancellationToken.None);
        }
        finally
        {
            GC.KeepAlive(this);
        }
    }

    /// <summary>
    /// Makes <see cref="WaitAsync"/> fail with <see cref="ErrorCode.Cancelled"/>, unless the watch has ended.
    /// </summary>
    public void Dispose()
    {
        tillerkv_cancel_future(future);
        GC.KeepAlive(this);
    }
}
