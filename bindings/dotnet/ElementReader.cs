namespace TillerKv;

/// <summary>Elements that arrive over time, for <c>await foreach</c>. Leaving that loop disposes the reader.</summary>
public sealed class ElementReader<T> : IAsyncEnumerable<T>, IDisposable where T : class
{
    private readonly NativeHandle stream;
    private readonly Func<NativeResult, T[]> convertBatch;
    private readonly ElementBuffer<T> buffer;
    private readonly Action<T>? discardElement;
    private volatile bool isDisposed;

    internal ElementReader(
        NativeHandle stream, Func<NativeResult, T[]> convertBatch, ElementBuffer<T> buffer,
        Action<T>? discardElement = null) =>
        (this.stream, this.convertBatch, this.buffer, this.discardElement) =
            (stream, convertBatch, buffer, discardElement);

    /// <summary>Yields the next element, or null at the end. A timeout or a cancellation loses no element.</summary>
    public async Task<T?> ReadAsync(TimeSpan? timeout = null, CancellationToken cancellationToken = default)
    {
        while (true)
        {
            NativeFuture future;
            lock (buffer.PendingReads)
            {
                if (isDisposed) return null;
                cancellationToken.ThrowIfCancellationRequested();
                if (buffer.Elements.TryDequeue(out var next)) return next;
                future = tillerkv_read_batch(stream, timeout);
                buffer.PendingReads.Add(future);
            }
            await future.WaitAsync(cancellationToken).ConfigureAwait(false);
            lock (buffer.PendingReads) buffer.PendingReads.Remove(future);
            T[] batch;
            try
            {
                batch = future.TakeResult(convertBatch, cancellationToken);
            }
            catch (TillerKvException error) when (error.Code == ErrorCode.Cancelled)
            {
                continue;
            }
            if (batch.Length == 0) return null;
            buffer.AddBatch(batch);
            if (isDisposed) Dispose();
        }
    }

    public IAsyncEnumerator<T> GetAsyncEnumerator(CancellationToken cancellationToken = default) =>
        new FinalErrorEnumerator<T>(IterateElements(cancellationToken));

    /// <summary>Ends the elements, also for a call that is waiting.</summary>
    public void Dispose()
    {
        lock (buffer.PendingReads) isDisposed = true;
        stream.Dispose();
        while (discardElement is not null && buffer.Elements.TryDequeue(out var element)) discardElement(element);
    }

    private async IAsyncEnumerator<T> IterateElements(CancellationToken cancellationToken)
    {
        using (this)
        {
            while (await ReadAsync(null, cancellationToken).ConfigureAwait(false) is { } element) yield return element;
        }
    }
}
