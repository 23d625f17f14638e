using System.Runtime.InteropServices;

namespace TillerKv.Interop;

/// <summary>Completes tasks on its own thread, so that a garbage collection never pauses the client's thread.</summary>
internal static unsafe class Notifier
{
    private const int BatchSize = 1024;

    private static readonly object StartLock = new();
    private static nint notifier;

    /// <summary>Does nothing after its first success. The thread lasts as long as the process.</summary>
    public static void StartThread()
    {
        lock (StartLock)
        {
            if (notifier != 0) return;
            var created = tillerkv_create_notifier();
            if (created == 0)
            {
                throw new TillerKvException(ErrorCode.IoError, $"eventfd: {Marshal.GetLastPInvokeErrorMessage()}");
            }
            new Thread(() => RunThread(created)) { IsBackground = true, Name = "tillerkv-notify" }.UnsafeStart();
            notifier = created;
        }
    }

    public static Task RequestNotification(NativeFuture future)
    {
        var completion = new TaskCompletionSource(TaskCreationOptions.RunContinuationsAsynchronously);
        var token = (ulong)GCHandle.ToIntPtr(GCHandle.Alloc(completion));
        if (!tillerkv_request_notification(future, notifier, token)) CompleteTask(token);
        return completion.Task;
    }

    /// <summary>Completes the tasks that become ready during the call on this thread.</summary>
    public static NativeFuture CallAndDeliver(Func<NativeFuture> call)
    {
        tillerkv_defer_notifications(notifier);
        try
        {
            return call();
        }
        finally
        {
            CompleteTasks(notifier, isBlocking: false);
        }
    }

    private static void RunThread(nint source)
    {
        while (true) CompleteTasks(source, isBlocking: true);
    }

    private static void CompleteTasks(nint source, bool isBlocking)
    {
        var tokens = stackalloc ulong[BatchSize];
        var count = tillerkv_take_notifications(source, tokens, BatchSize, isBlocking);
        for (var index = 0; index < count; ++index) CompleteTask(tokens[index]);
    }

    private static void CompleteTask(ulong token)
    {
        var handle = GCHandle.FromIntPtr((nint)token);
        ((TaskCompletionSource)handle.Target!).SetResult();
        handle.Free();
    }
}
