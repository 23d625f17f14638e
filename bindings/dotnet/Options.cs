namespace TillerKv;

public sealed record ConnectOptions
{
    /// <summary>Default: the cluster of the first node that answers.</summary>
    public string? ClusterId { get; init; }
    /// <summary>
    /// Holds ca.crt, tls.crt and tls.key. Default: the directory that TILLERKV_TLS_DIR names, or else plaintext.
    /// </summary>
    public string? TlsDirectory { get; init; }
    /// <summary>
    /// The limit for the cached rows of all sessions. Default: 1 GiB, or a quarter of the memory if that is less.
    /// </summary>
    public ulong? CacheMemoryBytes { get; init; }
}

public sealed record SessionOptions
{
    /// <summary>The rows to keep in memory. Anyone may write to them.</summary>
    public IReadOnlyList<KeyRange> CacheRanges { get; init; } = [];
    /// <summary>The number of commits that a cached session may have pending.</summary>
    public int PipelineDepth { get; init; } = 16;
    /// <summary>Claims the client ID for this lease. That fails if another live lease owns the ID.</summary>
    public OwnerLease? Lease { get; init; }
    /// <summary>The claim also succeeds if the live lease with this ID is the owner.</summary>
    public ulong? ExpectedOwner { get; init; }
    /// <summary>Bounds the opening of the session, or of all sessions.</summary>
    public TimeSpan? Timeout { get; init; }

    /// <summary>Keep this object alive during the call that takes the result.</summary>
    internal NativeSessionOptions ExportOptions() =>
        new(checked((ulong)PipelineDepth), Lease?.Handle.DangerousGetHandle() ?? 0, ExpectedOwner ?? 0, Timeout);

    internal unsafe NativeSessionRequest ExportRequest(Arena arena, SessionRequest request)
    {
        KeyRange[] ranges = [.. CacheRanges, .. request.CacheRanges];
        var bounds = ranges.SelectMany(range => new[] { range.Begin, range.End }).ToArray();
        var copiedBounds = arena.CopyArray(bounds, bound => arena.CopyBytes(bound.Span));
        return new(arena.CopyBytes(request.ClientId.Span), new((nint)copiedBounds, ranges.Length));
    }
}

public sealed record LeaseOptions
{
    /// <summary>The lease ends after this long without a renewal. Default: 2 s.</summary>
    public TimeSpan? Ttl { get; init; }
    /// <summary>Anyone can read it, for example to find the address of an actor's engine.</summary>
    public Bytes Value { get; init; } = "";
    /// <summary>The lease is renewed only while the application calls <see cref="OwnerLease.Renew"/>.</summary>
    public bool ManualRenewal { get; init; }
    /// <summary>Bounds the opening.</summary>
    public TimeSpan? Timeout { get; init; }
}

/// <summary>In a prefix, {} stands for the actor ID.</summary>
public sealed record ActorHostOptions
{
    /// <summary>Anyone can read it, for example as the address to forward requests to.</summary>
    public Bytes Value { get; init; } = "";
    /// <summary>The other hosts take over after this long without a renewal. Default: 2 s.</summary>
    public TimeSpan? Ttl { get; init; }
    /// <summary>An unused actor is then deactivated. Default: 300 s.</summary>
    public TimeSpan? IdleTimeout { get; init; }
    /// <summary>The rows of an active actor to keep in memory.</summary>
    public IReadOnlyList<Bytes> CachePrefixes { get; init; } = [];
    /// <summary>The rows that hold the results of <see cref="ActorHost.RunRequestAsync"/>.</summary>
    public Bytes? RequestPrefix { get; init; }
    /// <summary>The number of request IDs that each actor remembers.</summary>
    public int RequestHistory { get; init; } = 64;
    /// <summary>The number of actors that may have pending commits.</summary>
    public int MaxPoolSize { get; init; } = 1024;
    /// <summary>The number of commits that an actor may have pending.</summary>
    public int PipelineDepth { get; init; } = 16;
    /// <summary>Bounds the opening.</summary>
    public TimeSpan? Timeout { get; init; }

    internal unsafe NativeHostOptions ExportOptions(Arena arena)
    {
        // In the C API, 0 selects the default.
        ArgumentOutOfRangeException.ThrowIfNegativeOrZero(RequestHistory);
        ArgumentOutOfRangeException.ThrowIfNegativeOrZero(MaxPoolSize);
        ArgumentOutOfRangeException.ThrowIfNegativeOrZero(PipelineDepth);
        var prefixes = arena.CopyArray(CachePrefixes.ToArray(), prefix => arena.CopyBytes(prefix.Span));
        return new(
            arena.CopyBytes(Value.Span), Ttl, IdleTimeout, new((nint)prefixes, CachePrefixes.Count),
            RequestPrefix is { } requestPrefix ? arena.CopyBytes(requestPrefix.Span) : default, (ulong)RequestHistory,
            (ulong)MaxPoolSize, (ulong)PipelineDepth, Timeout);
    }
}

public sealed record ActorCallOptions
{
    /// <summary>Keys to read while the actor's earlier calls run.</summary>
    public IReadOnlyList<Bytes> Prefetch { get; init; } = [];
    public RunRecord? Record { get; init; }
    public TimeSpan? Timeout { get; init; }
}

public sealed record ConsumeOptions
{
    /// <summary>
    /// After this many failed or expired attempts, a message moves to the queue with the suffix "/dead".
    /// </summary>
    public int MaxAttempts { get; init; } = 5;
    /// <summary>The number of messages that are claimed together and handled concurrently.</summary>
    public int Concurrency { get; init; } = 1;
    /// <summary>Of one attempt. Another consumer may claim the message after this time.</summary>
    public TimeSpan? Timeout { get; init; }
}
