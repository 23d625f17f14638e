using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;

[assembly: DisableRuntimeMarshalling]

namespace TillerKv.Interop;

/// <summary>The functions of tillerkv_c.h.</summary>
internal static unsafe partial class Native
{
    private const string Library = "libtillerkv.so.0";

    [LibraryImport(Library)]
    internal static partial void tillerkv_release_handle(nint handle);
    [LibraryImport(Library)]
    internal static partial void tillerkv_free_error(NativeStatus error);
    [LibraryImport(Library)]
    internal static partial NativeResult* tillerkv_get_result(NativeFuture future);
    [LibraryImport(Library)]
    internal static partial NativeResult* tillerkv_wait_for_result(NativeFuture future);
    [LibraryImport(Library)]
    internal static partial void tillerkv_cancel_future(NativeFuture future);
    [LibraryImport(Library)]
    internal static partial void tillerkv_free_future(NativeFuture future);
    [LibraryImport(Library, SetLastError = true)]
    internal static partial nint tillerkv_create_notifier();
    [LibraryImport(Library)]
    internal static partial NativeBool tillerkv_request_notification(NativeFuture future, nint notifier, ulong token);
    [LibraryImport(Library)]
    internal static partial nint tillerkv_take_notifications(
        nint notifier, ulong* tokens, nint capacity, NativeBool isBlocking);
    [LibraryImport(Library)]
    internal static partial void tillerkv_defer_notifications(nint notifier);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_connect(Bytes addresses, NativeConnectOptions options);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_open_snapshot(
        NativeHandle database, ulong* version, NativeBool allowStale, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_outcome(
        NativeHandle database, NativeCommitId commitId, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_acknowledge_outcomes(
        NativeHandle database, NativeCommitId commitId, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_delete_client(
        NativeHandle database, Bytes clientId, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_statistics(NativeHandle database);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_finish_calls(NativeHandle database, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_close_database(NativeHandle database, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get(NativeHandle reader, Bytes key, NativeBool isSnapshot);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_range(
        NativeHandle reader, NativeRange range, NativeBool isSnapshot);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_read(
        NativeHandle reader, NativeBytes* keys, nint keyCount, NativeRange* ranges, nint rangeCount,
        NativeBool isSnapshot);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_iterate_range(
        NativeHandle reader, Bytes begin, Bytes end, NativeBool isReverse, NativeBool isSnapshot);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_read_page(NativeHandle iterator);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_watch(NativeHandle reader, Bytes key, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_watch_range(
        NativeHandle reader, Bytes begin, Bytes end, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial ulong tillerkv_get_read_version(NativeHandle reader);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_prefix_end(Bytes prefix);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_begin(
        NativeHandle source, NativeBool allowStale, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_set(NativeHandle transaction, Bytes key, Bytes value);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_clear(NativeHandle transaction, Bytes key);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_clear_range(NativeHandle transaction, Bytes begin, Bytes end);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_add(NativeHandle transaction, Bytes key, long delta);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_set_max(NativeHandle transaction, Bytes key, long value);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_set_min(NativeHandle transaction, Bytes key, long value);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_set_versionstamped_key(
        NativeHandle transaction, Bytes key, uint offset, Bytes value);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_append_row(NativeHandle transaction, Bytes prefix, Bytes value);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_set_annotation(NativeHandle transaction, Bytes annotation);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_add_read_conflict_range(
        NativeHandle transaction, Bytes begin, Bytes end);
    [LibraryImport(Library)]
    internal static partial void tillerkv_invalidate_transaction(NativeHandle transaction, Bytes reason);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_commit(
        NativeHandle transaction, NativeCommitId* commitId, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_commit_id(NativeHandle transaction);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_begin_run(
        NativeHandle source, NativeHandle record, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_finish_attempt(NativeHandle attempt, NativeBool hasFunctionFailed);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_wait_for_run_end(NativeHandle attempt);
    [LibraryImport(Library)]
    internal static partial void tillerkv_abandon_run(NativeHandle attempt);
    [LibraryImport(Library)]
    internal static partial ulong tillerkv_create_record();
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_run_outcome(NativeHandle record);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_open_session(
        NativeHandle database, NativeSessionRequest request, NativeSessionOptions options);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_open_sessions(
        NativeHandle database, NativeSessionRequest* requests, nint requestCount, NativeSessionOptions options);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_read_session_events(NativeHandle database);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_read_batch(NativeHandle stream, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial ulong tillerkv_get_last_committed_sequence(NativeHandle session);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_cached_snapshot(NativeHandle session, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_wait_until_fenced(NativeHandle session, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_close_session(NativeHandle session, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_open_lease(
        NativeHandle database, Bytes name, NativeLeaseOptions options);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_renew_lease(NativeHandle lease);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_wait_until_ended(NativeHandle lease, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeBool tillerkv_is_lease_confirmed(NativeHandle lease);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_wait_until_unconfirmed(NativeHandle lease, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_close_lease(NativeHandle lease, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_revoke_lease(
        NativeHandle database, ulong leaseId, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_list_leases(NativeHandle database, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_watch_leases(NativeHandle database);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_owner(
        NativeHandle database, Bytes clientId, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_list_sessions(
        NativeHandle database, ulong leaseId, uint partIndex, uint partCount, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_open_actor_host(
        NativeHandle database, Bytes actorSet, Bytes name, NativeHostOptions options);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_create_actor_call(
        NativeHandle host, Bytes actorId, NativeBytes requestId, NativeBytes* prefetchKeys, nint prefetchKeyCount);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_find_request_result(NativeHandle attempt);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_store_request_result(NativeHandle attempt, NativeBytes result);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_actor_snapshot(
        NativeHandle host, Bytes actorId, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_deactivate_actor(NativeHandle host, Bytes actorId);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_read_host_events(NativeHandle host);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_host_statistics(NativeHandle host);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_drain_host(NativeHandle host, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_close_host(NativeHandle host, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_locate_actor(
        NativeHandle database, Bytes actorSet, Bytes actorId, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_list_actor_hosts(
        NativeHandle database, Bytes actorSet, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_enqueue(
        NativeHandle transaction, Bytes queue, Bytes value, long deliverAtMs, NativeBytes messageId);
    [LibraryImport(Library)]
    internal static partial NativeStatus tillerkv_cancel_message(
        NativeHandle transaction, Bytes queue, Bytes messageId);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_create_consumer(
        NativeHandle source, Bytes queue, uint maxAttempts, uint concurrency, NativeTimeout timeout);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_claim_messages(NativeHandle consumer);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_take_message(
        NativeHandle consumer, NativeHandle transaction, Bytes claim);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_release_claim(NativeHandle consumer, Bytes claim);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_read_changes(
        NativeHandle database, Bytes begin, Bytes end, ulong afterVersion, ulong untilVersion);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_pack_tuple(NativeElement* elements, nint elementCount);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_get_tuple_range(NativeElement* elements, nint elementCount);
    [LibraryImport(Library)]
    internal static partial NativeFuture tillerkv_unpack_tuple(Bytes key);
}
