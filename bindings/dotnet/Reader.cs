using System.Runtime.CompilerServices;

namespace TillerKv;

/// <summary>
/// The reads that transactions and snapshots share. They may be concurrent, and all use one snapshot.
/// </summary>
/// <remarks>A read that is cancelled, or not awaited before the commit, makes its transaction fail.</remarks>
public class Reader
{
    internal Reader(ReaderCore core, bool isSnapshot = false) => (Core, IsSnapshot) = (core, isSnapshot);

    internal ReaderCore Core { get; }
    private bool IsSnapshot { get; }

    /// <summary>Yields null for an absent key.</summary>
    public Task<byte[]?> GetAsync(Bytes key, CancellationToken cancellationToken = default) =>
        Core.AwaitRead(Core.StartGet(key, IsSnapshot), ReaderCore.CopyValue, cancellationToken);

    public Task<byte[]?[]> GetManyAsync(IEnumerable<Bytes> keys, CancellationToken cancellationToken = default)
    {
        var (future, convert) = Core.StartRead(keys, [], IsSnapshot);
        return Core.AwaitRead(future, result => convert(result).Values, cancellationToken);
    }

    /// <summary>Yields the first <paramref name="limit"/> rows (0: all).</summary>
    public Task<Row[]> GetRangeAsync(
        KeyRange range, int limit = 0, bool reverse = false, CancellationToken cancellationToken = default)
    {
        var (future, convert) = Core.StartRead([], [new(range, limit, reverse)], IsSnapshot);
        return Core.AwaitRead(future, result => convert(result).Ranges[0], cancellationToken);
    }

    /// <summary>Reads several keys and ranges in one round trip.</summary>
    public Task<ReadResult> ReadAsync(
        IEnumerable<Bytes> keys, IEnumerable<RangeRead> ranges, CancellationToken cancellationToken = default)
    {
        var (future, convert) = Core.StartRead(keys, ranges, IsSnapshot);
        return Core.AwaitRead(future, convert, cancellationToken);
    }

    /// <summary>
    /// Yields rows in bounded memory. They may lack the writes that follow the start of the enumeration.
    /// </summary>
    public IAsyncEnumerable<Row> IterateRangeAsync(
        KeyRange range, bool reverse = false, CancellationToken cancellationToken = default) =>
        new FinalErrorEnumerable<Row>(IterateRows(range, reverse, cancellationToken));

    private async IAsyncEnumerable<Row> IterateRows(
        KeyRange range, bool reverse, [EnumeratorCancellation] CancellationToken cancellationToken)
    {
        var reader = Core.BeginCall(range.Begin, range.End);
        using var pages = tillerkv_iterate_range(reader, range.Begin, range.End, reverse, IsSnapshot).TakeHandle();
        while (true)
        {
            var page = Core.AwaitRead(
                tillerkv_read_page(pages), result => result.Elements.CopyRows(), cancellationToken);
            var rows = await page.ConfigureAwait(false);
            if (rows.Length == 0) yield break;
            foreach (var row in rows) yield return row;
        }
    }

    /// <summary>Reads a key, and watches for a value that differs from the one that this reader sees.</summary>
    /// <remarks>If a transaction has already written, the watch starts after its commit.</remarks>
    public Watch Watch(Bytes key, TimeSpan? timeout = null) => new(tillerkv_watch(Core.BeginCall(key), key, timeout));

    public Watch WatchRange(KeyRange range, TimeSpan? timeout = null) =>
        new(tillerkv_watch_range(Core.BeginCall(range.Begin, range.End), range.Begin, range.End, timeout));
}

/// <summary>The state at one version, which stays readable until the snapshot is disposed.</summary>
public sealed class Snapshot : Reader, IDisposable
{
    internal Snapshot(NativeHandle handle) : base(new(handle, default)) => Version = tillerkv_get_read_version(handle);

    public ulong Version { get; }

    public void Dispose() => Core.Handle.Dispose();
}

/// <summary>The immutable rows of a session's cached ranges. Its reads do not wait.</summary>
public sealed class CachedSnapshot : IDisposable
{
    private readonly ReaderCore core;

    internal CachedSnapshot(NativeHandle handle) =>
        (core, Version) = (new(handle, default), tillerkv_get_read_version(handle));

    /// <summary>The rows include every commit through this version, and beyond it only those of the session.</summary>
    public ulong Version { get; }

    public byte[]? Get(Bytes key) => core.StartGet(key, isSnapshot: false).TakeResult(ReaderCore.CopyValue);
    public byte[]?[] GetMany(IEnumerable<Bytes> keys) => ReadRows(keys, []).Values;
    public Row[] GetRange(KeyRange range, int limit = 0, bool reverse = false) =>
        ReadRows([], [new(range, limit, reverse)]).Ranges[0];
    public void Dispose() => core.Handle.Dispose();

    private ReadResult ReadRows(IEnumerable<Bytes> keys, IEnumerable<RangeRead> ranges)
    {
        var (future, convert) = core.StartRead(keys, ranges, isSnapshot: false);
        return future.TakeResult(convert);
    }
}
