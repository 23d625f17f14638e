using System.Collections;
using System.Collections.Concurrent;
using System.Reflection;
using System.Runtime.CompilerServices;

namespace TillerKv;

/// <summary>Finds the work in a function's result that would run after the commit.</summary>
internal static class DeferredWork
{
    // These bound the time of a search.
    private const int MaxObjectCount = 4096;
    private const int MaxElementCount = 256;

    private static readonly ConcurrentDictionary<Type, TypeTraits> TraitsByType = [];

    public static bool IsAsynchronous(Type type) =>
        type.GetMember("GetAwaiter").Length + type.GetMember("GetAsyncEnumerator").Length > 0
        || (type.IsArray && IsAsynchronous(type.GetElementType()!))
        || (!type.IsSubclassOf(typeof(Delegate)) && type.GenericTypeArguments.Any(IsAsynchronous));

    /// <summary>Whether a variable of this type can refer to an iterator, a query or a task.</summary>
    public static bool CanHoldWork(Type type) => CanHoldWork(type, []);

    /// <summary>Throws if the task yields another one, as Task.Factory.StartNew(async ...) does.</summary>
    public static void CheckTask(Task task)
    {
        if (GetTraits(task.GetType()).IsNestedTask) throw CreateError(task.GetType(), "call Unwrap on it");
    }

    /// <summary>
    /// Throws if the result is a task or an iterator, or has an iterator or a query that refers to the transaction.
    /// </summary>
    public static void CheckResult(object result, ReaderCore transaction)
    {
        var traits = GetTraits(result.GetType());
        if (traits.IsAsynchronous) throw CreateError(result.GetType(), "await it");
        var sequences = ListObjects([result], traits => traits.CanHoldWork && !traits.IsLazy)
            .Where(value => GetTraits(value.GetType()).IsLazy);
        if (traits.IsIterator || ListObjects(sequences, _ => true).Contains(transaction))
        {
            throw CreateError(result.GetType(), "call ToList on each iterator and query inside the function");
        }
    }

    public static ArgumentException CreateError(Type type, string remedy) =>
        new($"the function's result, a {type}, would continue after the commit: {remedy}");

    // Returns the roots and the objects that they refer to, in breadth-first order.
    private static List<object> ListObjects(IEnumerable<object> roots, Func<TypeTraits, bool> isTraversed)
    {
        var visited = new HashSet<object>(roots, ReferenceEqualityComparer.Instance);
        var objects = visited.ToList();
        var maxCount = objects.Count + MaxObjectCount;
        for (var index = 0; index < objects.Count && objects.Count < maxCount; ++index)
        {
            var owner = objects[index];
            var traits = GetTraits(owner.GetType());
            if (!isTraversed(traits)) continue;
            var referents = owner switch
            {
                Delegate function => function.GetInvocationList().Select(element => element.Target),
                Array array when traits.HasReferenceElements => array.Cast<object?>().Take(MaxElementCount),
                _ => traits.Fields.Select(field => field.GetValue(owner)),
            };
            objects.AddRange(referents.OfType<object>().Where(visited.Add));
        }
        return objects;
    }

    private static TypeTraits GetTraits(Type type) => TraitsByType.GetOrAdd(type, key => new(key));

    private static bool CanHoldWork(Type type, HashSet<Type> visited)
    {
        if (IsPlainData(type) || !visited.Add(type)) return false;
        if (type.IsArray) return CanHoldWork(type.GetElementType()!, visited);
        if (type.IsSubclassOf(typeof(Delegate))) return false;
        return type == typeof(object) || type.IsInterface || type.IsAbstract
            || ListFields(type).Any(field => CanHoldWork(field.FieldType, visited));
    }

    private static bool IsPlainData(Type type) =>
        type.IsPrimitive || type.IsEnum || type.IsPointer || type.IsFunctionPointer || type == typeof(string)
        || type == typeof(byte[]) || type == typeof(Bytes) || type == typeof(Row);

    // The library's own objects, tasks and reflection lead to the state of the whole process.
    private static IEnumerable<FieldInfo> ListFields(Type? type) =>
        type is null || type.IsAssignableTo(typeof(TransactionSource)) || type == typeof(ReaderCore)
        || type.IsAssignableTo(typeof(Task)) || type.IsAssignableTo(typeof(MemberInfo))
            ? []
            : type.GetFields(
                    BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic | BindingFlags.DeclaredOnly)
                .Where(field => !IsPlainData(field.FieldType)).Concat(ListFields(type.BaseType));

    private static bool HasAsynchronousResult(Type? type) =>
        type is not null && (type.IsGenericType && type.GetGenericTypeDefinition() == typeof(Task<>)
            ? IsAsynchronous(type.GenericTypeArguments[0])
            : HasAsynchronousResult(type.BaseType));

    private sealed class TypeTraits(Type type)
    {
        public bool IsAsynchronous { get; } = DeferredWork.IsAsynchronous(type);
        public bool IsNestedTask { get; } = HasAsynchronousResult(type);
        public bool IsIterator { get; } = type.IsDefined(typeof(CompilerGeneratedAttribute), inherit: false)
            && (type.IsAssignableTo(typeof(IEnumerator)) || type.IsAssignableTo(typeof(IAsyncDisposable)));
        public bool IsLazy => IsIterator || IsQuery;
        public bool CanHoldWork { get; } = DeferredWork.CanHoldWork(type);
        public bool HasReferenceElements { get; } = type.IsArray && !IsPlainData(type.GetElementType()!);
        public FieldInfo[] Fields { get; } = [.. ListFields(type)];

        private bool IsQuery { get; } = type.Namespace is "System.Linq" or "System.Linq.Parallel";
    }
}
