using System.Reflection;
using System.Runtime.ExceptionServices;

namespace TillerKv;

/// <summary>Follows the exception of a call into the tasks of the application.</summary>
/// <remarks>
/// .NET reports an unobserved exception only when it collects the task, and otherwise has it only in private fields.
/// </remarks>
internal static class AwaitingTasks
{
    private const int MaxTaskCount = 64;

    /// <summary>Returns <paramref name="awaiter"/> if it is a task, and the tasks that await it in turn.</summary>
    public static WeakReference<Task>[] ListTasks(object? awaiter)
    {
        var tasks = awaiter is Task first ? new List<Task> { first } : [];
        for (var index = 0; index < tasks.Count && tasks.Count < MaxTaskCount; ++index)
        {
            var continuation = GetField(tasks[index], typeof(Task), "m_continuationObject");
            if (continuation is Task next) tasks.Add(next);
            if (continuation is not List<object?> continuations) continue;
            lock (continuations) tasks.AddRange(continuations.OfType<Task>());
        }
        return [.. tasks.Select(task => new WeakReference<Task>(task))];
    }

    /// <summary>Whether the task has failed with <paramref name="error"/>, and nobody has retrieved that.</summary>
    public static bool HasUnobservedError(WeakReference<Task> reference, Exception error)
    {
        if (!reference.TryGetTarget(out var task) || !task.IsFaulted) return false;
        var properties = GetField(task, typeof(Task), "m_contingentProperties");
        var holder = GetField(properties, properties?.GetType(), "m_exceptionsHolder");
        return GetField(holder, holder?.GetType(), "m_isHandled") is false
            && GetField(holder, holder?.GetType(), "m_faultExceptions") is IEnumerable<ExceptionDispatchInfo> failures
            && failures.Any(failure => failure.SourceException == error);
    }

    private static object? GetField(object? owner, Type? type, string name) =>
        type?.GetField(name, BindingFlags.Instance | BindingFlags.NonPublic)?.GetValue(owner);
}
