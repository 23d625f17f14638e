using System.Collections.Concurrent;

namespace TillerKv;

/// <summary>The elements that readers have received and not yet yielded.</summary>
internal sealed class ElementBuffer<T>
{
    public ConcurrentQueue<T> Elements { get; } = [];

    /// <summary>Of the readers that wait. Lock it for each use.</summary>
    public HashSet<NativeFuture> PendingReads { get; } = [];

    /// <summary>Also cancels the pending reads, because the calling reader may never take all of the batch.</summary>
    public void AddBatch(T[] batch)
    {
        lock (PendingReads)
        {
            foreach (var element in batch) Elements.Enqueue(element);
            foreach (var read in PendingReads) tillerkv_cancel_future(read);
        }
    }
}
