using System.Collections.Concurrent;
using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;
using System.Runtime.Loader;

namespace TillerKv;

/// <summary>Finishes the accepted calls at an orderly exit, and reports the failures that nobody has seen.</summary>
internal static class ProcessExit
{
    // Bounds the output if a background loop keeps calling a closed database during the exit.
    private const int MaxExitReportCount = 20;
    // After the close, a call is pending only until the thread pool delivers its result, or if its function never ends.
    private static readonly TimeSpan DeliveryTimeout = TimeSpan.FromSeconds(5);
    // A call may be waiting for a cancellation by the application's handler of Ctrl-C, which can follow this class's.
    private static readonly TimeSpan InterruptIdleTimeout = TimeSpan.FromSeconds(5);

    private static readonly ConditionalWeakTable<Database, object?> Databases = [];
    // The errors of accepted calls, which may end in a task of the application. Each value refers to its key.
    private static readonly ConditionalWeakTable<Exception, WeakReference> CallErrors = [];
    private static readonly ConditionalWeakTable<Exception, WeakReference<Task>[]> TasksByError = [];
    private static readonly ConditionalWeakTable<Exception, object?> LoggedErrors = [];
    private static readonly ConcurrentDictionary<object, Exception> UnseenErrors = [];
    private static readonly CallCounter PendingCalls = new();
    private static volatile CallCounter callsSinceInterrupt = new();
    private static int reportCount;
    private static volatile bool isExiting;

    static ProcessExit()
    {
        // Unloading precedes ProcessExit, so this handler follows those of the application, which may use a database.
        AssemblyLoadContext.Default.Unloading += _ => AppDomain.CurrentDomain.ProcessExit += (_, _) => FinishCalls();
        // The finalizer of a registration would remove its handler.
        GCHandle.Alloc(PosixSignalRegistration.Create(PosixSignal.SIGINT, HandleInterrupt));
        TaskScheduler.UnobservedTaskException += (_, arguments) =>
        {
            foreach (var error in arguments.Exception.InnerExceptions) ReportFailedTask(error);
        };
    }

    public static void AddDatabase(Database database) => Databases.Add(database, null);

    /// <summary>Returns the argument for <see cref="RemoveCall"/>.</summary>
    public static CallCounter AddCall()
    {
        var counter = callsSinceInterrupt;
        counter.AddCalls(1);
        PendingCalls.AddCalls(1);
        return counter;
    }

    public static void RemoveCall(CallCounter counter)
    {
        PendingCalls.AddCalls(-1);
        counter.AddCalls(-1);
    }

    /// <summary>Call before <paramref name="awaiter"/> continues with the error of a call.</summary>
    public static void AddAwaiter(Exception error, object? awaiter) =>
        TasksByError.AddOrUpdate(error, AwaitingTasks.ListTasks(awaiter));

    public static void LogError(string context, Exception error) =>
        Console.Error.WriteLine($"tillerkv: {context}: {error.ToString().ReplaceLineEndings("\n  ")}");

    /// <summary>An exception would replace that of the block, which may identify a pending commit.</summary>
    public static async ValueTask LogDisposalError(Task closing, string objectName)
    {
        try
        {
            await closing.ConfigureAwait(false);
        }
        catch (TillerKvException error)
        {
            LogError($"the disposal of a {objectName} failed", error);
        }
    }

    // The handler of Ctrl-C and a finalizer can find the same error. Neither returns before it has been written.
    private static void LogErrorOnce(string context, Exception error)
    {
        lock (LoggedErrors)
        {
            if (LoggedErrors.TryAdd(error, null)) LogError(context, error);
        }
    }

    private static void ReportFailure(string context, Exception error)
    {
        if (Interlocked.Increment(ref reportCount) <= MaxExitReportCount || !isExiting) LogErrorOnce(context, error);
    }

    private static void ReportIfUnseen(object key)
    {
        if (UnseenErrors.TryRemove(key, out var error)) ReportFailure("a call that nobody awaited has failed", error);
    }

    private static void ReportFailedTask(Exception error)
    {
        if (CallErrors.Remove(error)) ReportFailure("a task that nobody awaited has failed", error);
    }

    // A finalizer raises UnobservedTaskException, and none runs during ProcessExit. An error that only a pending
    // finalizer keeps alive is still in a ConditionalWeakTable, but no longer in a WeakReference.
    private static void ReportFailedTasks()
    {
        if (!CallErrors.Any()) return;
        GC.Collect();
        foreach (var (error, reference) in CallErrors)
        {
            if (!reference.IsAlive) ReportFailedTask(error);
        }
    }

    private static IEnumerable<Exception> ListErrorsOfReachableTasks() => TasksByError
        .Where(entry => entry.Value.Any(task => AwaitingTasks.HasUnobservedError(task, entry.Key)))
        .Select(entry => entry.Key);

    private static TimeoutException CreateUnfinishedError(CallCounter calls) =>
        new($"{calls.Count} calls have not ended");

    // Unless a handler cancels it, Ctrl-C ends the process without ProcessExit. A later handler may still do so, and
    // therefore this one closes no database.
    private static void HandleInterrupt(PosixSignalContext context)
    {
        if (context.Cancel) return;
        var earlierCalls = Interlocked.Exchange(ref callsSinceInterrupt, new());
        if (!earlierCalls.WaitUntilZero(InterruptIdleTimeout))
        {
            LogError("Ctrl-C left calls unfinished", CreateUnfinishedError(earlierCalls));
        }
        foreach (var error in UnseenErrors.Values) LogErrorOnce("at Ctrl-C, nobody has awaited a failed call", error);
        foreach (var error in ListErrorsOfReachableTasks()) LogErrorOnce("at Ctrl-C, nobody has awaited a task", error);
        ReportFailedTasks();
    }

    private static void FinishCalls()
    {
        isExiting = true;
        foreach (var (database, _) in Databases) database.Dispose();
        if (!PendingCalls.WaitUntilZero(DeliveryTimeout))
        {
            ReportFailure("the exit left calls unfinished", CreateUnfinishedError(PendingCalls));
        }
        foreach (var key in UnseenErrors.Keys) ReportIfUnseen(key);
        ReportFailedTasks();
        foreach (var error in ListErrorsOfReachableTasks()) ReportFailedTask(error);
        if (Volatile.Read(ref reportCount) > 0 && Environment.ExitCode == 0) Environment.ExitCode = 1;
    }

    /// <summary>Reports an error when it is garbage-collected or at the exit, unless it is marked as seen.</summary>
    internal sealed class UnseenFailure
    {
        private readonly object key = new();

        public UnseenFailure(Exception error)
        {
            CallErrors.AddOrUpdate(error, new(error));
            // The process may end before the code that awaits the call can handle its error.
            if (isExiting) ReportFailure("a call has failed during the exit", error);
            else UnseenErrors[key] = error;
        }

        ~UnseenFailure() => ReportIfUnseen(key);

        public void MarkAsSeen()
        {
            UnseenErrors.TryRemove(key, out _);
            GC.KeepAlive(this);
        }
    }
}
