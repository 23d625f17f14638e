namespace TillerKv;

/// <summary>The codes are described in docs/client.md.</summary>
public enum ErrorCode
{
    Conflict = 1,
    TransactionTooOld = 2,
    Aborted = 3,
    FutureVersion = 4,
    RangeLost = 5,
    RangeReserved = 6,
    NoLeader = 10,
    Overloaded = 11,
    OutOfSpace = 12,
    Unavailable = 13,
    Timeout = 14,
    UnknownOutcome = 20,
    OutcomeDiscarded = 21,
    SequenceReused = 22,
    SessionFenced = 23,
    SessionOwned = 24,
    LeaseEnded = 25,
    NotOwner = 26,
    InvalidArgument = 30,
    TooLarge = 31,
    PermissionDenied = 32,
    WrongCluster = 33,
    ProtocolError = 34,
    Closed = 35,
    IoError = 40,
    Corruption = 41,
    WrongShard = 42,
    ApplicationError = 50,
    Cancelled = 51,
}

/// <summary>
/// An error of the client. Select one with <c>catch (TillerKvException error) when (error.Code == ...)</c>.
/// </summary>
public sealed class TillerKvException(ErrorCode code, string message) : Exception($"{code}: {message}")
{
    public ErrorCode Code { get; } = code;
    /// <summary>True only if the transaction has not taken effect, and will not without another commit.</summary>
    public bool IsRetryable { get; init; }
    /// <summary>Set for <see cref="ErrorCode.UnknownOutcome"/> and <see cref="ErrorCode.SequenceReused"/>.</summary>
    public CommitId? CommitId { get; init; }
    /// <summary>Of the commit that won a conflict, or that first used the sequence.</summary>
    public ulong? Version { get; init; }
    /// <summary>The read that a conflict has overwritten.</summary>
    public KeyRange? ConflictRange { get; init; }
    /// <summary>Set for <see cref="ErrorCode.SessionOwned"/>.</summary>
    public LeaseRecord? Owner { get; init; }
}
