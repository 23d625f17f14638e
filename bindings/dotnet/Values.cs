namespace TillerKv;

/// <summary>The keys in [Begin, End).</summary>
public readonly record struct KeyRange(Bytes Begin, Bytes End)
{
    /// <summary>Returns the range of the keys that start with <paramref name="prefix"/>.</summary>
    public static KeyRange FromPrefix(Bytes prefix) =>
        new(prefix, tillerkv_get_prefix_end(prefix).TakeResult(result => result.GetElement<NativeBytes>().CopyBytes()));
}

/// <summary>The first <paramref name="Limit"/> rows (0: all) of a range.</summary>
public readonly record struct RangeRead(KeyRange Range, int Limit = 0, bool Reverse = false);

public readonly record struct Row(byte[] Key, byte[] Value);

/// <summary>Has one element for each requested key and range.</summary>
public sealed record ReadResult(byte[]?[] Values, Row[][] Ranges);

/// <summary>Identifies a commit, which the cluster decides once.</summary>
public sealed record CommitId(Bytes ClientId, ulong Sequence);

public readonly record struct Outcome(bool IsCommitted, ulong? Version);

/// <summary>Totals since <see cref="Database.Connect"/>.</summary>
public readonly record struct Statistics(
    ulong CommitAttemptCount, ulong CommitCount, ulong AbortCount, ulong UnknownOutcomeCount, ulong ResendCount,
    ulong ConnectionCount);

/// <summary>An owner lease at one version.</summary>
public sealed record LeaseRecord(ulong Id, byte[] Name, byte[] Value, bool IsLive);

/// <summary>A message of a queue. <paramref name="AttemptCount"/> includes the current attempt.</summary>
public sealed record Message(byte[] Value, byte[]? MessageId, int AttemptCount);

/// <summary>
/// The session caches <paramref name="CacheRanges"/> in addition to those of the <see cref="SessionOptions"/>.
/// </summary>
public sealed record SessionRequest(Bytes ClientId, params KeyRange[] CacheRanges);

/// <summary>Has either <paramref name="Session"/> or <paramref name="Error"/>.</summary>
public sealed record SessionResult(byte[] ClientId, Session? Session, TillerKvException? Error);

public enum SessionEventKind
{
    Fenced = 1,
    /// <summary>Another client may have written to the session's cached ranges.</summary>
    Written = 2,
}

/// <summary>Each event has its own object for the session. Identify that by its client ID and generation.</summary>
public sealed record SessionEvent(Session Session, SessionEventKind Kind);

/// <summary>A live actor host.</summary>
public sealed record ActorHostRecord(LeaseRecord Lease, int GroupCount, bool IsDraining);

/// <summary>Three current sizes, and two totals since the host's opening.</summary>
public readonly record struct ActorHostStatistics(
    ulong GroupCount, ulong ActiveActorCount, ulong PoolSize, ulong CallCount, ulong CachedCallCount);

public enum ActorHostEventKind
{
    Deactivated = 1,
    /// <summary>Another client or a load may have changed the actor's cached rows.</summary>
    Written = 2,
    /// <summary>One TTL has passed without a confirmed renewal.</summary>
    Unconfirmed = 3,
    Confirmed = 4,
    /// <summary>The host owns nothing any more. Close it, and open another.</summary>
    Ended = 5,
}

/// <summary><paramref name="ActorId"/> is null if the event concerns the whole host.</summary>
public sealed record ActorHostEvent(byte[]? ActorId, ActorHostEventKind Kind);
