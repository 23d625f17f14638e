using System.Threading.Tasks.Sources;

namespace TillerKv;

/// <summary>
/// The source of the ValueTask of a run or a commit. Unlike a Task, it can tell whether anyone has seen its failure.
/// </summary>
/// <remarks>It is never reused, so its ValueTask may be awaited repeatedly, or waited for.</remarks>
internal sealed class AcceptedCall<T> : IValueTaskSource<T>, IValueTaskSource
{
    private readonly Task completion;
    private Task<T> call = null!;
    private ProcessExit.UnseenFailure? failure;

    public AcceptedCall(Database database, Func<Task<T>> start) => completion = TrackCall(database, start);

    public ValueTaskSourceStatus GetStatus(short token) =>
        !completion.IsCompleted ? ValueTaskSourceStatus.Pending
        : call.IsCompletedSuccessfully ? ValueTaskSourceStatus.Succeeded
        : call.IsCanceled ? ValueTaskSourceStatus.Canceled
        : ValueTaskSourceStatus.Faulted;

    public void OnCompleted(
        Action<object?> continuation, object? state, short token, ValueTaskSourceOnCompletedFlags flags)
    {
        var usesContext = flags.HasFlag(ValueTaskSourceOnCompletedFlags.UseSchedulingContext);
        completion.ConfigureAwait(usesContext).GetAwaiter().OnCompleted(() =>
        {
            if (call.Exception?.InnerException is { } error) ProcessExit.AddAwaiter(error, state);
            continuation(state);
        });
    }

    public T GetResult(short token)
    {
        completion.Wait();
        failure?.MarkAsSeen();
        return call.GetAwaiter().GetResult();
    }

    void IValueTaskSource.GetResult(short token) => GetResult(token);

    private async Task TrackCall(Database database, Func<Task<T>> start)
    {
        var counter = ProcessExit.AddCall();
        try
        {
            await (call = start()).ConfigureAwait(false);
        }
        catch (Exception error)
        {
            call ??= Task.FromException<T>(error);
            // The caller then awaits a pending call, and so passes its task to OnCompleted.
            await Task.CompletedTask.ConfigureAwait(ConfigureAwaitOptions.ForceYielding);
            failure = new(error);
        }
        ProcessExit.RemoveCall(counter);
        // The exit finds only the databases that are reachable.
        GC.KeepAlive(database);
    }
}
