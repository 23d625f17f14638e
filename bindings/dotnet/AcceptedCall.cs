using System.Diagnostics;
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
        : IsCalledByAsTask() ? ValueTaskSourceStatus.Pending
        : ValueTaskSourceStatus.Faulted;

    public void OnCompleted(
        Action<object?> continuation, object? state, short token, ValueTaskSourceOnCompletedFlags flags)
    {
        void Continue()
        {
            if (call.Exception?.InnerException is { } error) ProcessExit.AddAwaiter(error, state);
            continuation(state);
        }
        var usesContext = flags.HasFlag(ValueTaskSourceOnCompletedFlags.UseSchedulingContext);
        if (completion.IsCompleted && call.IsFaulted && IsCalledByAsTask()) Continue();
        else completion.ConfigureAwait(usesContext).GetAwaiter().OnCompleted(Continue);
    }

    public T GetResult(short token)
    {
        completion.Wait();
        failure?.MarkAsSeen();
        return call.GetAwaiter().GetResult();
    }

    void IValueTaskSource.GetResult(short token) => GetResult(token);

    // AsTask passes its task to OnCompleted only if the call is pending. OnCompleted then completes that task at once,
    // and is the nearer caller when the task asks for the status again.
    private static bool IsCalledByAsTask() => new StackTrace().GetFrames()
        .Select(frame => frame.GetMethod())
        .SkipWhile(method => method?.DeclaringType?.Assembly == typeof(Database).Assembly)
        .TakeWhile(method => method?.DeclaringType?.Assembly == typeof(ValueTask).Assembly)
        .Any(method => method?.Name == "GetTaskForValueTaskSource");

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
