using System.Runtime.ExceptionServices;

namespace TillerKv;

/// <summary>What the attempts of one RunAsync share.</summary>
internal sealed class RunState(CancellationToken token)
{
    /// <summary>True once an attempt has been used after its function succeeded. No later attempt commits.</summary>
    public volatile bool HasLateCall;

    /// <summary>Yields the error that has ended the run. Null until a function has waited for some time.</summary>
    public Task<ExceptionDispatchInfo?>? End { get; set; }

    /// <summary>Cancels the reads that have no token of their own.</summary>
    public CancellationToken Token => token;
}
