using System.Runtime.CompilerServices;
using System.Runtime.ExceptionServices;

namespace TillerKv;

/// <summary>The operations that <see cref="Database"/> and <see cref="Session"/> share.</summary>
public abstract class TransactionSource
{
    // Most functions return sooner, and so save the operation that reports the end of their run.
    private static readonly TimeSpan RunEndDelay = TimeSpan.FromMilliseconds(10);

    private readonly bool isCached;

    private protected TransactionSource(NativeHandle handle, bool isCached) =>
        (Handle, this.isCached) = (handle, isCached);

    internal NativeHandle Handle { get; }
    internal abstract Database Owner { get; }

    /// <summary>Returns a transaction for one attempt.</summary>
    /// <param name="allowStale">Saves a round trip. Reads are then provisional until the commit succeeds.</param>
    /// <param name="timeout">Bounds each call on the transaction.</param>
    public Transaction Begin(bool allowStale = false, TimeSpan? timeout = null) =>
        new(tillerkv_begin(Handle, allowStale, timeout).TakeHandle(), this, run: null);

    /// <summary>
    /// Calls the function, commits, and repeats both after a rejection. The writes of at most one call are applied.
    /// </summary>
    /// <remarks>
    /// If the function throws, nothing is written, and the exception is passed on once its reads are known to be
    /// current. <see cref="OperationCanceledException"/> means that nothing was written. A cancellation or timeout
    /// during the commit gives <see cref="ErrorCode.UnknownOutcome"/>: do not run the transaction again then.
    /// </remarks>
    public ValueTask<T> RunAsync<T>(
        Func<Transaction, Task<T>> function, TimeSpan? timeout = null, RunRecord? record = null,
        CancellationToken cancellationToken = default) =>
        new(StartRun(function, timeout, record, cancellationToken), 0);

    /// <inheritdoc cref="RunAsync{T}(Func{Transaction, Task{T}}, TimeSpan?, RunRecord?, CancellationToken)"/>
    public ValueTask RunAsync(
        Func<Transaction, Task> function, TimeSpan? timeout = null, RunRecord? record = null,
        CancellationToken cancellationToken = default) =>
        new(StartRun(tx => AwaitFunction(function(tx)), timeout, record, cancellationToken), 0);

    /// <inheritdoc cref="RunAsync{T}(Func{Transaction, Task{T}}, TimeSpan?, RunRecord?, CancellationToken)"/>
    public ValueTask<T> RunAsync<T>(
        Func<Transaction, T> function, TimeSpan? timeout = null, RunRecord? record = null,
        CancellationToken cancellationToken = default) =>
        new(StartRun(tx => Task.FromResult(function(tx)), timeout, record, cancellationToken), 0);

    /// <inheritdoc cref="RunAsync{T}(Func{Transaction, Task{T}}, TimeSpan?, RunRecord?, CancellationToken)"/>
    public ValueTask RunAsync(
        Action<Transaction> function, TimeSpan? timeout = null, RunRecord? record = null,
        CancellationToken cancellationToken = default)
    {
        if (function.Method.IsDefined(typeof(AsyncStateMachineAttribute), inherit: false))
        {
            throw new ArgumentException(
                "an async void function would continue after the commit: return a Task", nameof(function));
        }
        Task<bool> CallFunction(Transaction tx)
        {
            function(tx);
            return Task.FromResult(true);
        }
        return new(StartRun(CallFunction, timeout, record, cancellationToken), 0);
    }

    /// <summary>Runs the handler for each message that is due, and removes the message in the same commit.</summary>
    /// <remarks>
    /// The handler's exceptions are written to standard error. The call ends after a close or a cancellation, once the
    /// running handlers have finished or timed out.
    /// </remarks>
    public async Task ConsumeAsync(
        Bytes queue, Func<Transaction, Message, Task> handler, ConsumeOptions? options = null,
        CancellationToken cancellationToken = default)
    {
        ArgumentNullException.ThrowIfNull(handler);
        options ??= new();
        var (maxAttempts, concurrency) = checked(((uint)options.MaxAttempts, (uint)options.Concurrency));
        using var consumer = tillerkv_create_consumer(Handle, queue, maxAttempts, concurrency, options.Timeout)
            .TakeHandle();
        while (!cancellationToken.IsCancellationRequested)
        {
            var claims = await tillerkv_claim_messages(consumer)
                .TakeResultAsync(result => result.Elements.CopyByteStrings(), cancellationToken).ConfigureAwait(false);
            if (claims.Length == 0) break;
            var calls = claims.Select(
                claim => HandleClaim(consumer, claim, handler, options.Timeout, cancellationToken));
            await Task.WhenAll(calls).ConfigureAwait(false);
        }
        cancellationToken.ThrowIfCancellationRequested();
    }

    private static async Task<bool> AwaitFunction(Task task)
    {
        await task.ConfigureAwait(false);
        DeferredWork.CheckTask(task);
        return true;
    }

    private static Message[] CopyMessages(NativeResult result) => result.Elements.ConvertAll(
        (NativeMessage message) =>
            new Message(message.Value.CopyBytes(), message.MessageId.CopyOptionalBytes(), message.AttemptCount));

    private AcceptedCall<T> StartRun<T>(
        Func<Transaction, Task<T>> function, TimeSpan? timeout, RunRecord? record, CancellationToken cancellationToken)
    {
        if (ResultType<T>.IsAsynchronous) throw DeferredWork.CreateError(typeof(T), "await it");
        return new(Owner, () => RunAttempts(function, timeout, record, cancellationToken));
    }

    private async Task<T> RunAttempts<T>(
        Func<Transaction, Task<T>> function, TimeSpan? timeout, RunRecord? record, CancellationToken cancellationToken)
    {
        cancellationToken.ThrowIfCancellationRequested();
        var step = tillerkv_begin_run(Handle, record?.Handle ?? NativeHandle.None, timeout);
        var next = await step.TakeNumberAsync(cancellationToken).ConfigureAwait(false);
        var run = new RunState(cancellationToken);
        while (true)
        {
            using var attempt = new NativeHandle(next);
            var tx = new Transaction(attempt, this, run);
            T result = default!;
            ExceptionDispatchInfo? failure = null;
            try
            {
                var call = CallWithoutContext(function, tx);
                if (!call.IsCompleted) await WaitForFunction(call, attempt, run).ConfigureAwait(false);
                result = await call.ConfigureAwait(false);
                if (ResultType<T>.CanHoldWork && result is not null) DeferredWork.CheckResult(result, tx.Core);
                tx.Core.RecordFunctionSuccess();
            }
            catch (Exception error)
            {
                failure = ExceptionDispatchInfo.Capture(error);
            }
            if (cancellationToken.IsCancellationRequested) tillerkv_abandon_run(attempt);
            next = await FinishAttempt(attempt, failure is not null)
                .TakeNumberAsync(cancellationToken).ConfigureAwait(false);
            if (next != 0) continue;
            failure?.Throw();
            return result;
        }
    }

    private NativeFuture FinishAttempt(NativeHandle attempt, bool hasFailed)
    {
        if (!isCached) return tillerkv_finish_attempt(attempt, hasFailed);
        // The session's next function then starts on this thread; see journal/c-api.md.
        return Notifier.CallAndDeliver(() => tillerkv_finish_attempt(attempt, hasFailed));
    }

    // Throws the error of the run if that ends first, as at its timeout. The function's later calls then fail.
    private static async Task WaitForFunction(Task call, NativeHandle attempt, RunState run)
    {
        await call.WaitAsync(RunEndDelay, run.Token).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        if (call.IsCompleted) return;
        run.End ??= WaitForRunEnd(attempt, run.Token);
        if (await Task.WhenAny(call, run.End).ConfigureAwait(false) == call) return;
        (await run.End.ConfigureAwait(false))?.Throw();
    }

    private static async Task<ExceptionDispatchInfo?> WaitForRunEnd(NativeHandle attempt, CancellationToken token)
    {
        try
        {
            await tillerkv_wait_for_run_end(attempt).TakeNumberAsync(token).ConfigureAwait(false);
            return null;
        }
        catch (Exception error)
        {
            return ExceptionDispatchInfo.Capture(error);
        }
    }

    // A first attempt may start on the caller's thread, which Dispose or the exit may later block.
    private static Task<T> CallWithoutContext<T>(Func<Transaction, Task<T>> function, Transaction tx)
    {
        var context = SynchronizationContext.Current;
        SynchronizationContext.SetSynchronizationContext(null);
        try
        {
            if (TaskScheduler.Current == TaskScheduler.Default) return function(tx);
            var start = new Task<Task<T>>(() => function(tx), TaskCreationOptions.DenyChildAttach);
            start.RunSynchronously(TaskScheduler.Default);
            return start.GetAwaiter().GetResult();
        }
        finally
        {
            SynchronizationContext.SetSynchronizationContext(context);
        }
    }

    private async Task HandleClaim(
        NativeHandle consumer, byte[] claim, Func<Transaction, Message, Task> handler, TimeSpan? timeout,
        CancellationToken cancellationToken)
    {
        async Task<bool> CallHandler(Transaction tx)
        {
            var taking = tillerkv_take_message(consumer, tx.Core.Handle, claim);
            var messages = await taking.TakeResultAsync(CopyMessages, CancellationToken.None).ConfigureAwait(false);
            foreach (var message in messages) await AwaitFunction(handler(tx, message)).ConfigureAwait(false);
            return true;
        }
        try
        {
            await RunAttempts(CallHandler, timeout, record: null, CancellationToken.None).ConfigureAwait(false);
        }
        catch (Exception error)
        {
            if (error is not TillerKvException { Code: ErrorCode.Closed })
            {
                ProcessExit.LogError("a handler of ConsumeAsync failed", error);
            }
            await tillerkv_release_claim(consumer, claim).TakeNumberAsync(cancellationToken).ConfigureAwait(false);
        }
    }

    private static class ResultType<T>
    {
        public static readonly bool IsAsynchronous = DeferredWork.IsAsynchronous(typeof(T));
        public static readonly bool CanHoldWork = DeferredWork.CanHoldWork(typeof(T));
    }
}
