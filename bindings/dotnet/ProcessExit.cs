using System.Collections.Concurrent;
using System.Runtime.CompilerServices;
using System.Runtime.Loader;

namespace TillerKv;

/// <summary>Finishes the accepted calls at an orderly exit, and reports the failures that nobody has seen.</summary>
internal static class ProcessExit
{
    // Bounds the output if a background loop keeps calling a closed database during the exit.
    private const int MaxExitReportCount = 20;
    // After the close, a call is pending only until the thread pool delivers its result, or if its function never ends.
    private static readonly TimeSpan DeliveryTimeout = TimeSpan.FromSeconds(5);

    private static readonly ConditionalWeakTable<Database, object?> Databases = [];
    // The errors of accepted calls, which may end in a task of the application. Each value refers to its key.
    private static readonly ConditionalWeakTable<Exception, WeakReference> CallErrors = [];
    private static readonly ConcurrentDictionary<object, Exception> UnseenErrors = [];
    private static int pendingCallCount;
    private static int reportCount;
    private static volatile bool isExiting;

    static ProcessExit()
    {
        // Unloading precedes ProcessExit, so this handler follows those of the application, which may use a database.
        AssemblyLoadContext.Default.Unloading += _ => AppDomain.CurrentDomain.ProcessExit += (_, _) => FinishCalls();
        TaskScheduler.UnobservedTaskException += (_, arguments) =>
        {
            foreach (var error in arguments.Exception.InnerExceptions) ReportFailedTask(error);
        };
    }

    public static void AddDatabase(Database database) => Databases.Add(database, null);
    public static void AddPendingCalls(int count) => Interlocked.Add(ref pendingCallCount, count);

    public static void LogError(string context, Exception error) =>
        Console.Error.WriteLine($"tillerkv: {context}: {error.ToString().ReplaceLineEndings("\n  ")}");

    private static void ReportFailure(string context, Exception error)
    {
        if (Interlocked.Increment(ref reportCount) <= MaxExitReportCount || !isExiting) LogError(context, error);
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

    private static void FinishCalls()
    {
        isExiting = true;
        foreach (var (database, _) in Databases) database.Dispose();
        if (!SpinWait.SpinUntil(() => Volatile.Read(ref pendingCallCount) == 0, DeliveryTimeout))
        {
            ReportFailure(
                "the exit left calls unfinished", new TimeoutException($"{pendingCallCount} calls have not ended"));
        }
        foreach (var key in UnseenErrors.Keys) ReportIfUnseen(key);
        ReportFailedTasks();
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
