using System.Collections.Concurrent;

namespace TillerKv;

/// <summary>Elements that arrive over time, for <c>await foreach</c>. Leaving that loop disposes the reader.</summary>
public sealed class ElementReader<T> : IAsyncEnumerable<T>, IDisposable where T : class
{
    private readonly NativeHandle stream;
    private readonly Func<NativeResult, T[]> convertBatch;
    private readonly ConcurrentQueue<T> unreadElements;
    private readonly Action<T>? discardElement;
    private volatile bool isDisposed;

    internal ElementReader(
        NativeHandle stream, Func<NativeResult, T[]> convertBatch, ConcurrentQueue<T> unreadElements,
        Action<T>? discardElement = null) =>
        (this.stream, this.convertBatch, this.unreadElements, this.discardElement) =
            (stream, convertBatch, unreadElements, discardElement);

    /// <summary>Yields the next element, or null at the end. A timeout or a cancellation loses no element.</summary>
    public async Task<T?> ReadAsync(TimeSpan? timeout = null, CancellationToken cancellationToken = default)
    {
        while (true)
        {
            NativeFuture future;
            lock (stream)
            {
                if (isDisposed) return null;
                cancellationToken.ThrowIfCancellationRequested();
                if (unreadElements.TryDequeue(out var next)) return next;
                future = tillerkv_read_batch(stream, timeout);
            }
            var batch = await future.TakeResultAsync(convertBatch, cancellationToken).ConfigureAwait(false);
            if (batch.Length == 0) return null;
            foreach (var element in batch) unreadElements.Enqueue(element);
            if (isDisposed) Dispose();
        }
    }

    public async IAsyncEnumerator<T> GetAsyncEnumerator(CancellationToken cancellationToken = default)
    {
        using (this)
        {
            while (await ReadAsync(null, cancellationToken).ConfigureAwait(false) is { } element) yield return element;
        }
    }

    /// <summary>Ends the elements, also for a call that is waiting.</summary>
    public void Dispose()
    {
        lock (stream) isDisposed = true;
        stream.Dispose();
        while (discardElement is not null && unreadElements.TryDequeue(out var element)) discardElement(element);
    }
}
