using System.Runtime.ExceptionServices;

namespace TillerKv;

/// <summary>Repeats the exception of an iterator, which would otherwise report a normal end afterwards.</summary>
internal sealed class FinalErrorEnumerator<T>(IAsyncEnumerator<T> source) : IAsyncEnumerator<T>
{
    private ExceptionDispatchInfo? failure;

    public T Current => source.Current;

    public async ValueTask<bool> MoveNextAsync()
    {
        failure?.Throw();
        try
        {
            return await source.MoveNextAsync().ConfigureAwait(false);
        }
        catch (Exception error)
        {
            failure = ExceptionDispatchInfo.Capture(error);
            throw;
        }
    }

    public ValueTask DisposeAsync() => source.DisposeAsync();
}

internal sealed class FinalErrorEnumerable<T>(IAsyncEnumerable<T> source) : IAsyncEnumerable<T>
{
    public IAsyncEnumerator<T> GetAsyncEnumerator(CancellationToken cancellationToken = default) =>
        new FinalErrorEnumerator<T>(source.GetAsyncEnumerator(cancellationToken));
}
