namespace TillerKv;

/// <summary>What the attempts of one RunAsync share.</summary>
internal sealed class RunState(CancellationToken token)
{
    /// <summary>True once an attempt has been used after its function succeeded. No later attempt commits.</summary>
    public volatile bool HasLateCall;

    /// <summary>Cancels the reads that have no token of their own.</summary>
    public CancellationToken Token => token;
}
