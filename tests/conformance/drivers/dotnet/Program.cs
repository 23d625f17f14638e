// The driver for the C# package. ../../remote_client.py describes the protocol.
using System.Collections;
using System.Collections.Concurrent;
using System.Globalization;
using System.Runtime.CompilerServices;
using System.Text.Json;
using System.Text.Json.Nodes;

internal sealed class FunctionFailedException : Exception;

internal static class Program
{
    public static readonly ConcurrentDictionary<int, object> Objects = new() { [0] = "module" };
    // By request ID: takes the message that ends the running transaction function.
    private static readonly ConcurrentDictionary<int, TaskCompletionSource<JsonNode>> FunctionEndings = [];
    private static int lastObjectIndex;

    public static async Task<byte[]?> CallFunction(int id, Transaction tx, Message? message)
    {
        var source = FunctionEndings[id] = new(TaskCreationOptions.RunContinuationsAsynchronously);
        SendReply(new { id, call = EncodeValue(tx), message = EncodeValue(message) });
        var ending = await source.Task;
        if ((bool)ending["has_failed"]!) throw new FunctionFailedException();
        return new Argument(ending["result"]).OptionalBytes;
    }

    private static void Main()
    {
        using var input = new StreamReader(Console.OpenStandardInput(), bufferSize: 1 << 16);
        while (input.ReadLine() is { } line)
        {
            var request = JsonNode.Parse(line)!;
            var id = (int)request["id"]!;
            if (request["has_failed"] is not null) FunctionEndings[id].SetResult(request);
            else ServeRequest(
                new(id, (string)request["method"]!, new(request["arguments"])), Objects[(int)request["target"]!]);
        }
    }

    // An unexpected exception ends the process.
    private static async void ServeRequest(Request request, object target)
    {
        try
        {
            SendReply(new { id = request.Id, result = EncodeValue(await request.CallMethod(target)) });
        }
        catch (FunctionFailedException)
        {
            SendReply(new { id = request.Id, has_failed = true });
        }
        catch (TillerKvException error)
        {
            SendReply(new { id = request.Id, error = EncodeError(error) });
        }
        catch (ObjectDisposedException error) when (target is Transaction)
        {
            // A run can end, and dispose its transaction, while the test's function is still running.
            SendReply(new { id = request.Id, error = EncodeError(new(ErrorCode.Closed, error.Message)) });
        }
    }

    private static void SendReply(object reply) => Console.WriteLine(JsonSerializer.Serialize(reply));

    private static object? EncodeValue(object? value) => value switch
    {
        null or bool or int or double => value,
        byte[] bytes => new { bytes = Convert.ToHexString(bytes) },
        Bytes bytes => EncodeValue(bytes.Span.ToArray()),
        ulong or long => new { @int = Convert.ToString(value, CultureInfo.InvariantCulture) },
        Enum name => JsonNamingPolicy.SnakeCaseLower.ConvertName(name.ToString()),
        TillerKvException error => new { error_value = EncodeError(error) },
        LeaseRecord(var id, var name, var content, var isLive) =>
            new { lease_record = EncodeValue((id, name, content, isLive)) },
        Change(var version, var time, var clientId, var annotation, var mutations) =>
            new
            {
                change = EncodeValue(
                (version, time.ToUnixTimeMilliseconds() / 1e3, clientId, annotation, mutations))
            },
        Mutation(var type, var key, var content, var end, var delta) =>
            EncodeValue((type, key, content, end,
                type is >= MutationType.Add and <= MutationType.SetMin ? delta : (long?)null)),
        Row row => EncodeValue((row.Key, row.Value)),
        KeyRange range => EncodeValue((range.Begin, range.End)),
        CommitId id => EncodeValue((id.ClientId, id.Sequence)),
        Outcome outcome => EncodeValue((outcome.IsCommitted, outcome.Version)),
        ReadResult result => EncodeValue((result.Values, result.Ranges)),
        Message message => EncodeValue((message.Value, message.MessageId, message.AttemptCount)),
        SessionResult result => EncodeValue((result.ClientId, result.Session ?? (object?)result.Error)),
        SessionEvent(var session, var kind) => EncodeValue((session, kind)),
        ActorHostEvent(var actorId, var kind) => EncodeValue((actorId, kind)),
        ActorHostRecord(var lease, var groupCount, var isDraining) => EncodeValue((lease, groupCount, isDraining)),
        ActorHostStatistics(var groupCount, var actorCount, var poolSize, var callCount, var cachedCallCount) =>
            EncodeValue((groupCount, actorCount, poolSize, callCount, cachedCallCount)),
        Statistics(var attempts, var commits, var aborts, var unknownOutcomes, var resends, var connections) =>
            EncodeValue((attempts, commits, aborts, unknownOutcomes, resends, connections)),
        ITuple fields => EncodeValue(Enumerable.Range(0, fields.Length).Select(index => fields[index])),
        IEnumerable elements => elements.Cast<object>().Select(EncodeValue).ToArray(),
        _ => EncodeObject(value),
    };

    private static object EncodeObject(object value)
    {
        var index = Interlocked.Increment(ref lastObjectIndex);
        Objects[index] = value;
        return new { @object = index, @class = value.GetType().Name.Replace("Timed", "") };
    }

    private static object EncodeError(TillerKvException error) => new
    {
        message = error.Message,
        code = EncodeValue(error.Code),
        is_retryable = error.IsRetryable,
        client_id = EncodeValue(error.CommitId?.ClientId),
        sequence = EncodeValue(error.CommitId?.Sequence),
        version = EncodeValue(error.Version),
        owner = EncodeValue(error.Owner),
        conflict_range = EncodeValue(error.ConflictRange),
    };
}
