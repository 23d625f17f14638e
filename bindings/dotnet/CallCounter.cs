namespace TillerKv;

/// <summary>Counts pending calls. Thread-safe.</summary>
internal sealed class CallCounter
{
    private int count;

    public int Count => Volatile.Read(ref count);

    public void AddCalls(int delta) => Interlocked.Add(ref count, delta);

    /// <summary>Returns false if the count has not fallen for <paramref name="idleTimeout"/>.</summary>
    public bool WaitUntilZero(TimeSpan idleTimeout)
    {
        for (var limit = Count; limit > 0; --limit)
        {
            if (!SpinWait.SpinUntil(() => Count < limit, idleTimeout)) return false;
        }
        return true;
    }
}
