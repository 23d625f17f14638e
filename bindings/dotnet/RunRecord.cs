namespace TillerKv;

/// <summary>
/// Receives the outcome of a run, however that ends. Another run may use it only while IsCommitted is false.
/// </summary>
public sealed class RunRecord
{
    /// <summary>
    /// Null while the run is in progress, or if it ended with its commit pending: then resolve <see cref="CommitId"/>.
    /// </summary>
    public bool? IsCommitted => ReadOutcome<bool?>(outcome => outcome.IsKnown ? outcome.IsCommitted : null);

    /// <summary>Set if the run wrote something, and has committed or ended with its commit pending.</summary>
    public CommitId? CommitId => ReadOutcome(outcome => outcome.CommitId.CopyId());

    public ulong? Version => ReadOutcome<ulong?>(outcome => outcome.Version == 0 ? null : outcome.Version);

    internal NativeHandle Handle { get; } = new(tillerkv_create_record());

    private T ReadOutcome<T>(Func<NativeRunOutcome, T> select) =>
        tillerkv_get_run_outcome(Handle).TakeResult(result => select(result.GetElement<NativeRunOutcome>()));
}
