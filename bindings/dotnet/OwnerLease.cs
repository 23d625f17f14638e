namespace TillerKv;

/// <summary>Ties sessions to a process: its end fences all of them. Its database keeps it until it is closed.</summary>
public sealed class OwnerLease : IAsyncDisposable
{
    internal OwnerLease(NativeHandle handle, LeaseRecord record, Database owner) =>
        (Handle, Id, Name, Value, Owner) = (handle, record.Id, record.Name, record.Value, owner);

    /// <summary>Never reused, and higher for a later lease.</summary>
    public ulong Id { get; }
    public Bytes Name { get; }
    public Bytes Value { get; }

    /// <summary>False one TTL after the last confirmed renewal was sent. The lease may then have ended.</summary>
    public bool IsConfirmed => tillerkv_is_lease_confirmed(Handle);

    internal NativeHandle Handle { get; }
    // The exit ends the leases of the databases that are reachable.
    private Database Owner { get; }

    /// <summary>
    /// For manual renewal: call it several times in each TTL. Throws once this client knows of the lease's end.
    /// </summary>
    public void Renew() => tillerkv_renew_lease(Handle).ThrowIfFailed();

    /// <summary>A timeout does not prove that the lease is live.</summary>
    public Task WaitUntilEndedAsync(TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_wait_until_ended(Handle, timeout).TakeNumberAsync(cancellationToken);

    /// <summary>Completes once <see cref="IsConfirmed"/> is false, also without a connection.</summary>
    public Task WaitUntilUnconfirmedAsync(TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>
        tillerkv_wait_until_unconfirmed(Handle, timeout).TakeNumberAsync(cancellationToken);

    /// <summary>Waits for the earlier calls of its sessions, and then ends the lease.</summary>
    public Task CloseAsync(TimeSpan? timeout = null) => tillerkv_close_lease(Handle, timeout).TakeClosingAsync();

    /// <summary>Closes it, and writes an error of that to standard error instead of throwing it.</summary>
    public ValueTask DisposeAsync() => ProcessExit.LogDisposalError(CloseAsync(), "lease");
}
