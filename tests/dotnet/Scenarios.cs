// Usage: Scenarios ADDRESSES NAME
// What is particular to C#: cancellation, unawaited tasks, garbage collection and the exit. See test_dotnet_client.py.
using System.Diagnostics;
using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;

#pragma warning disable CA2012 // Several scenarios discard a ValueTask on purpose.

internal sealed class Scenarios(string addresses)
{
    private static readonly TaskCompletionSource Interrupt = new(TaskCreationOptions.RunContinuationsAsynchronously);
    private static readonly List<Task> KeptTasks = [];
    private readonly Database db = Database.Connect(addresses);

    public async Task CancelAtRandomTimes()
    {
        var commitCount = 0;
        async Task RunWorker(TransactionSource source, int seed)
        {
            var generator = new Random(seed);
            for (var index = 0; index < 100; ++index)
            {
                using var cancellation = new CancellationTokenSource();
                var record = new RunRecord();
                var call = source.RunAsync(ReadAndAdd, record: record, cancellationToken: cancellation.Token).AsTask();
                Thread.SpinWait(1 << generator.Next(17));
                cancellation.Cancel();
                await Task.WhenAny(call);
                var error = (TillerKvException?)call.Exception?.InnerException;
                Trace.Assert(
                    error is null || (error.Code == ErrorCode.UnknownOutcome && error.CommitId == record.CommitId),
                    $"{error}");
                Trace.Assert(record.IsCommitted == (error is null ? !call.IsCanceled : null));
                if (record.IsCommitted ?? (await db.GetOutcomeAsync(record.CommitId!)).IsCommitted)
                {
                    Interlocked.Increment(ref commitCount);
                }
            }
        }
        var session = await OpenCachedSession(db);
        await Task.WhenAll(RunWorker(db, 1), RunWorker(db, 2), RunWorker(session, 3), RunWorker(session, 4));
        Console.Write(commitCount);
    }

    public async Task MakeMistakes()
    {
        await ExpectError<TillerKvException>(() => db.RunAsync(tx =>
        {
            AddOne(tx);
            ExpectError<ArgumentException>(() => new(Task.Run(() => tx.Set("sword", (byte[])null!)))).Wait();
        }));
        await ExpectError<ArgumentException>(() => db.RunAsync(tx => tx.Add("\ud800", 1)));
        await ExpectError<ArgumentException>(async () => await await db.RunAsync(tx => new ValueTask(ReadAndAdd(tx))));
        await ExpectError<ArgumentException>(
            () => db.RunAsync(new Action<Transaction>(async tx => await ReadAndAdd(tx))));
        await ExpectError<ArgumentException>(
            async () => await db.RunAsync(tx => Enumerable.Repeat(tx, 2).Select(ReadAndAdd)));
        using var cancellation = new CancellationTokenSource();
        var addAndCancel = (Action<Transaction>)AddOne + (_ => cancellation.Cancel());
        await ExpectError<OperationCanceledException>(
            () => db.RunAsync(addAndCancel, cancellationToken: cancellation.Token));
    }

    public async Task ReturnDeferredWork()
    {
        static IEnumerable<int> AddLazily(Transaction tx)
        {
            AddOne(tx);
            yield return 1;
        }
        static IEnumerable<int> QueryLazily(Transaction tx) => Enumerable.Range(0, 2).Select(_ => AddLazily(tx).Sum());
        Task ExpectRefusal<T>(Func<Transaction, T> function) => ExpectError<ArgumentException>(
            async () => await db.RunAsync(tx =>
            {
                AddOne(tx);
                return function(tx);
            }));
        await ExpectRefusal(AddLazily);
        await ExpectRefusal(QueryLazily);
        await ExpectRefusal(tx => QueryLazily(tx).OrderBy(number => number));
        await ExpectRefusal(tx => (object)AddLazily(tx).GetEnumerator());
        await ExpectRefusal(tx => (Count: 1, Items: AddLazily(tx)));
        await ExpectRefusal(tx => new { Lists = new List<IEnumerable<int>> { QueryLazily(tx) } });
        await ExpectRefusal(tx => (object)Task.Delay(Timeout.Infinite));
        await ExpectError<ArgumentException>(() => db.RunAsync(Task (tx) =>
        {
            AddOne(tx);
            return Task.Factory.StartNew(async () => await Interrupt.Task);
        }));
        var keys = await db.RunAsync(async tx =>
        {
            AddOne(tx);
            return (await tx.GetRangeAsync(KeyRange.FromPrefix("count"))).Select(row => row.Key);
        });
        Trace.Assert(keys.Count() == 1);
        await db.RunAsync(IEnumerable<int> (tx) => AddLazily(tx).ToList());
    }

    // A test pauses the servers after the first line of output, so that each close fails.
    public async Task FailInsideBlocks()
    {
        var lease = await db.OpenLeaseAsync("scenario", new() { Ttl = TimeSpan.FromSeconds(60) });
        var session = await db.OpenSessionAsync("scenario", new() { Lease = lease });
        Console.WriteLine();
        Console.ReadLine();
        async Task FailInsideBlock(IAsyncDisposable resource) => await ExpectError<KeyNotFoundException>(async () =>
        {
            await using (resource) throw new KeyNotFoundException();
        });
        await Task.WhenAll(FailInsideBlock(session), FailInsideBlock(lease));
        await db.CloseAsync(TimeSpan.Zero);
    }

    // A test pauses the servers after the first line of output, so that the release of the claim fails.
    public async Task CancelConsumerDuringOutage()
    {
        using var cancellation = new CancellationTokenSource();
        await db.RunAsync(tx => tx.Enqueue("mail", "gift"));
        async Task CancelAndFail(Transaction tx, Message message)
        {
            Console.WriteLine();
            await Task.Run(Console.ReadLine);
            await cancellation.CancelAsync();
            throw new KeyNotFoundException();
        }
        var options = new ConsumeOptions { Timeout = TimeSpan.FromSeconds(2) };
        await ExpectError<OperationCanceledException>(
            () => new(db.ConsumeAsync("mail", CancelAndFail, options, cancellation.Token)));
        await db.CloseAsync(TimeSpan.Zero);
    }

    public async Task ContinueAfterIteratorErrors()
    {
        async Task ExpectRepeatedError<T>(IAsyncEnumerable<T> elements)
        {
            await using var enumerator = elements.GetAsyncEnumerator(new(canceled: true));
            for (var index = 0; index < 2; ++index)
            {
                await ExpectError<Exception>(async () => await enumerator.MoveNextAsync());
            }
        }
        await ExpectRepeatedError(db.WatchLeases());
        using var snapshot = await db.SnapshotAsync();
        await ExpectRepeatedError(snapshot.IterateRangeAsync(new(new byte[] { 0xff }, new byte[] { 0xff, 0xff })));
    }

    public async Task EndRunsWhileTheirFunctionsWait()
    {
        Task AddAndWait(Transaction tx)
        {
            AddOne(tx);
            return Interrupt.Task;
        }
        var timeout = TimeSpan.FromMilliseconds(100);
        foreach (var source in new TransactionSource[] { db, await OpenCachedSession(db) })
        {
            var error = await ExpectError<TillerKvException>(() => source.RunAsync(AddAndWait, timeout));
            Trace.Assert(error.Code == ErrorCode.Timeout, error.Message);
            using var cancellation = new CancellationTokenSource(timeout);
            await ExpectError<OperationCanceledException>(
                () => source.RunAsync(AddAndWait, TimeSpan.FromHours(1), cancellationToken: cancellation.Token));
            await source.RunAsync(async tx =>
            {
                await Task.Delay(timeout);
                AddOne(tx);
            });
        }
    }

    public Task DisposeOnAnExclusiveScheduler() => Task.Factory.StartNew(
        () =>
        {
            for (var index = 0; index < 20; ++index) _ = db.RunAsync(ReadAndAdd);
            db.Dispose();
        },
        CancellationToken.None, TaskCreationOptions.None, new ConcurrentExclusiveSchedulerPair().ExclusiveScheduler);

    public async Task CancelWaits()
    {
        await using var session = await OpenCachedSession(db);
        using var snapshot = await db.SnapshotAsync();
        using var watch = snapshot.Watch("count");
        using var feed = db.ReadChanges(KeyRange.FromPrefix("count"), snapshot.Version);
        async Task WaitForChange(CancellationToken token)
        {
            while ((await feed.ReadAsync(cancellationToken: token))!.Changes.Length == 0) { }
        }
        using var cancellation = new CancellationTokenSource();
        Task[] waits =
        [
            watch.WaitAsync(cancellation.Token),
            WaitForChange(cancellation.Token),
            session.WaitUntilFencedAsync(cancellationToken: cancellation.Token),
            db.ConsumeAsync("mail", (tx, _) => ReadAndAdd(tx), cancellationToken: cancellation.Token),
        ];
        cancellation.Cancel();
        foreach (var wait in waits) await ExpectError<OperationCanceledException>(() => new(wait));
        await session.RunAsync(AddOne);
        await Task.WhenAll(watch.WaitAsync(), WaitForChange(CancellationToken.None));
    }

    // No server has the address, so the read is in progress when the function returns.
    public async Task LeaveReadUnawaited()
    {
        var error = await ExpectError<TillerKvException>(() => db.RunAsync(tx => { _ = ReadAndAdd(tx); }));
        Trace.Assert(error.Message.Contains("await every read"), error.Message);
    }

    public async Task WriteAfterTheFunction()
    {
        var retained = await db.RunAsync(tx =>
        {
            AddOne(tx);
            return tx;
        });
        await ExpectError<TillerKvException>(() => new(ReadAndAdd(retained)));
        await ExpectError<TillerKvException>(() => new(Task.Run(() => AddOne(retained))));
    }

    public async Task WriteToARejectedAttempt()
    {
        Transaction? firstAttempt = null;
        await ExpectError<TillerKvException>(() => db.RunAsync(async tx =>
        {
            await ReadAndAdd(tx);
            if ((firstAttempt ??= tx) == tx) await db.RunAsync(other => other.Set("~uncached", ""));
            else await ExpectError<TillerKvException>(() => new(Task.Run(() => AddOne(firstAttempt))));
        }));
    }

    // The functions end only after the signal. Handlers run in the order of their registration.
    public async Task InterruptUnawaitedCalls()
    {
        var session = await OpenCachedSession(db);
        _ = session.RunAsync(_ => Interrupt.Task);
        for (var index = 0; index < 20; ++index) _ = session.RunAsync(ReadAndAdd);
        _ = session.RunAsync(tx => tx.Clear(new byte[] { 0xff }));
        SendInterrupt();
        await Task.Delay(Timeout.Infinite);
    }

    public async Task CancelInterruptInALaterHandler()
    {
        var handled = new TaskCompletionSource(TaskCreationOptions.RunContinuationsAsynchronously);
        using var registration = PosixSignalRegistration.Create(PosixSignal.SIGINT, context =>
        {
            context.Cancel = true;
            handled.SetResult();
        });
        var call = db.RunAsync(_ => handled.Task);
        SendInterrupt();
        await call;
        await db.RunAsync(AddOne);
    }

    public async Task ReturnWithUnawaitedCalls()
    {
        await StartCallsAndDropDatabase(addresses);
        GC.Collect();
        GC.WaitForPendingFinalizers();
    }

    public async Task ExitWithUnawaitedCalls()
    {
        await StartCallsAndDropDatabase(addresses);
        Environment.Exit(0);
    }

    public Task DisposeOnABlockedContext()
    {
        SynchronizationContext.SetSynchronizationContext(new BlockedContext());
        for (var index = 0; index < 20; ++index) _ = db.RunAsync(ReadAndAdd);
        db.Dispose();
        return Task.CompletedTask;
    }

    public async Task WriteInAnExitHandler()
    {
        await db.RunAsync(AddOne);
        AppDomain.CurrentDomain.ProcessExit += (_, _) => db.RunAsync(ReadAndAdd).AsTask().Wait();
    }

    public async Task LeaveFailureUnseen()
    {
        _ = db.RunAsync(tx => tx.Clear(new byte[] { 0xff }));
        await db.CloseAsync();
    }

    public async Task KeepFailedTask() => await Task.WhenAny(StartKeptTask());

    public async Task KeepObservedTask() => await ExpectError<TillerKvException>(() => new(StartKeptTask()));

    public void KeepTaskOfAnEndedCall()
    {
        var call = db.RunAsync(tx => tx.Clear(new byte[] { 0xff }));
        SpinWait.SpinUntil(() => call.IsCompleted);
        KeptTasks.Add(call.AsTask());
    }

    public void KeepObservedTaskOfAnEndedCall()
    {
        KeepTaskOfAnEndedCall();
        Trace.Assert(KeptTasks[0].Exception?.InnerException is TillerKvException);
    }

    public void KeepTaskThatAwaitsAnEndedCall()
    {
        static async Task AwaitCall(ValueTask call) => await call;
        var call = db.RunAsync(tx => tx.Clear(new byte[] { 0xff }));
        SpinWait.SpinUntil(() => call.IsCompleted);
        KeptTasks.Add(AwaitCall(call));
    }

    public void DiscardFailedTask() => StartFailingTask();

    public void CollectFailedTask()
    {
        var task = StartFailingTask();
        for (; task.IsAlive; GC.Collect()) Thread.Sleep(1);
        GC.WaitForPendingFinalizers();
    }

    public static Task PackTuples()
    {
        var packed = TupleKey.Pack("a", 17, (-1, true), Guid.Parse("00010203-0405-0607-0809-0a0b0c0d0e0f"));
        Console.Write(Convert.ToHexString(packed));
        Trace.Assert(
            TupleKey.GetPrefixRange(1) == new KeyRange(new byte[] { 0x15, 1, 0 }, new byte[] { 0x15, 1, 0xff }));
        return Task.CompletedTask;
    }

    private static Task Main(string[] arguments)
    {
        Console.CancelKeyPress += (_, _) => Interrupt.SetResult();
        var scenario = typeof(Scenarios).GetMethod(arguments[1])!;
        return (Task?)scenario.Invoke(new Scenarios(arguments[0]), []) ?? Task.CompletedTask;
    }

    private static void SendInterrupt() => Process.Start("sh", ["-c", $"kill -INT {Environment.ProcessId}"]).Dispose();

    [MethodImpl(MethodImplOptions.NoInlining)]
    private WeakReference StartFailingTask()
    {
        var call = db.RunAsync(tx => tx.Clear(new byte[] { 0xff }));
        // No idle thread of the pool then refers to the task.
        SpinWait.SpinUntil(() => call.IsCompleted);
        return new(call.AsTask());
    }

    private Task StartKeptTask()
    {
        var start = new TaskCompletionSource();
        async Task ClearSystemKey(Transaction tx)
        {
            await start.Task;
            tx.Clear(new byte[] { 0xff });
        }
        async Task FailAtDepth(int depth)
        {
            if (depth > 0) await FailAtDepth(depth - 1);
            else await db.RunAsync(ClearSystemKey);
        }
        KeptTasks.Add(FailAtDepth(2));
        start.SetResult();
        return KeptTasks[0];
    }

    private static void AddOne(Transaction tx) => tx.Add("count", 1);

    private static async Task ReadAndAdd(Transaction tx)
    {
        await tx.GetAsync("~uncached");
        AddOne(tx);
    }

    private static Task<Session> OpenCachedSession(Database database) =>
        database.OpenSessionAsync("scenario", new() { CacheRanges = [KeyRange.FromPrefix("count")] });

    [MethodImpl(MethodImplOptions.NoInlining)]
    private static async Task StartCallsAndDropDatabase(string addresses)
    {
        var session = await OpenCachedSession(Database.Connect(addresses));
        for (var index = 0; index < 20; ++index) _ = session.RunAsync(ReadAndAdd);
    }

    private static async Task<T> ExpectError<T>(Func<ValueTask> call) where T : Exception
    {
        try
        {
            await call();
        }
        catch (T error)
        {
            return error;
        }
        throw new InvalidOperationException($"expected {typeof(T)}");
    }

    /// <summary>Never runs a continuation, as when the thread of a game loop is blocked.</summary>
    private sealed class BlockedContext : SynchronizationContext
    {
        public override void Post(SendOrPostCallback d, object? state) { }
    }
}
