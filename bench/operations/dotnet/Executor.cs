// Executes one job through the C# package, with the protocol of ../executor.cpp.
using System.Diagnostics;
using System.Globalization;
using System.Text.Json;
// What a transaction read. Its checksum is computed outside the timed interval.
using Answer = System.Collections.Generic.IEnumerable<byte[]?>;

internal sealed record Step(string Operation, string[] Arguments, int Number, bool IsReverse)
{
    internal Bytes[] Keys { get; } = [.. Arguments];
    internal KeyRange Range => new(Keys[0], Keys[1]);
}

internal sealed record Job(
    Step[][] Transactions, string Mode, int Concurrency, double Duration, ulong Version, string ClientId);

internal sealed class Executor(Job job, Database db, Snapshot snapshot, TransactionSource source)
{
    private const uint Crc32Polynomial = 0xedb88320;

    private static readonly JsonSerializerOptions JsonOptions =
        new() { PropertyNamingPolicy = JsonNamingPolicy.SnakeCaseLower };
    // The standard library has no public CRC-32.
    private static readonly uint[] Crc32Table = [.. Enumerable.Range(0, 256).Select(
        index =>
            Enumerable.Range(0, 8).Aggregate((uint)index, (entry, _) => entry >> 1 ^ (entry & 1) * Crc32Polynomial))];

    private readonly List<double> latencies = [];
    private readonly List<uint> checksums = [];

    private static async Task Main(string[] arguments)
    {
        using var input = new StreamReader(Console.OpenStandardInput(), bufferSize: 1 << 16);
        var job = JsonSerializer.Deserialize<Job>(input.ReadLine()!, JsonOptions)!;
        await using var db = Database.Connect(arguments[0]);
        using var snapshot = await db.SnapshotAsync(job.Version == 0 ? null : job.Version);
        var options = new SessionOptions { CacheRanges = job.Mode == "cached" ? [KeyRange.FromPrefix("")] : [] };
        TransactionSource source = job.Mode is "session" or "cached" ? await db.OpenSessionAsync(job.ClientId, options)
            : db;
        Console.WriteLine("ready");
        input.ReadLine();
        Console.WriteLine(JsonSerializer.Serialize(await new Executor(job, db, snapshot, source).ExecuteJob()));
    }

    private static uint ComputeChecksum(Answer answer)
    {
        var checksum = uint.MaxValue;
        foreach (var bytes in answer)
        {
            foreach (var value in bytes ?? []) checksum = Crc32Table[(byte)checksum ^ value] ^ checksum >> 8;
        }
        return ~checksum;
    }

    private static Answer FlattenRows(IEnumerable<Row> rows) => rows.SelectMany(row => new[] { row.Key, row.Value });

    private static async Task<Answer> ExecuteRead(Reader reader, Step step)
    {
        if (step.Operation == "get") return [await reader.GetAsync(step.Keys[0])];
        if (step.Operation == "get_many") return await reader.GetManyAsync(step.Keys);
        if (step.Operation == "scan")
        {
            return FlattenRows(await reader.GetRangeAsync(step.Range, step.Number, step.IsReverse));
        }
        List<Row> rows = [];
        await foreach (var row in reader.IterateRangeAsync(step.Range)) rows.Add(row);
        return FlattenRows(rows);
    }

    private static async Task<Answer> ExecuteSteps(Transaction tx, Step[] steps)
    {
        Answer answer = [];
        foreach (var step in steps)
        {
            if (step.Operation == "set") tx.Set(step.Keys[0], step.Keys[1]);
            else if (step.Operation == "clear") tx.Clear(step.Keys[0]);
            else if (step.Operation == "clear_range") tx.ClearRange(step.Range);
            else if (step.Operation == "add") tx.Add(step.Keys[0], 1);
            else if (step.Operation == "increment") await IncrementValue(tx, step);
            else answer = await ExecuteRead(tx, step);
        }
        return answer;
    }

    private static async Task IncrementValue(Transaction tx, Step step)
    {
        var count = await tx.GetAsync(step.Keys[0]) is { } value ? long.Parse(value, CultureInfo.InvariantCulture) : 0;
        await Task.Delay(step.Number);
        tx.Set(step.Keys[0], $"{count + 1}");
    }

    private async Task<Answer> ExecuteTransaction(int index)
    {
        var steps = job.Transactions[index % job.Transactions.Length];
        if (job.Mode == "read") return await ExecuteRead(snapshot, steps[0]);
        if (job.Mode == "snapshot")
        {
            using var newSnapshot = await db.SnapshotAsync();
            return await ExecuteRead(newSnapshot, steps[0]);
        }
        if (job.Mode != "owned_id") return await source.RunAsync(attempt => ExecuteSteps(attempt, steps));
        using var tx = db.Begin(allowStale: true);
        var answer = await ExecuteSteps(tx, steps);
        await tx.CommitAsync(new(job.ClientId, (ulong)index + 1));
        return answer;
    }

    private async Task<object> ExecuteJob()
    {
        var stopwatch = Stopwatch.StartNew();
        await Task.WhenAll(Enumerable.Range(0, job.Concurrency).Select(_ => RunWorker(stopwatch)));
        return new { latencies, checksums, elapsed = stopwatch.Elapsed.TotalSeconds };
    }

    private async Task RunWorker(Stopwatch stopwatch)
    {
        while (true)
        {
            int index;
            lock (latencies)
            {
                index = latencies.Count;
                if (job.Duration > 0 ? stopwatch.Elapsed.TotalSeconds >= job.Duration : index == job.Transactions.Length)
                {
                    return;
                }
                latencies.Add(0);
                checksums.Add(0);
            }
            var startTime = stopwatch.Elapsed;
            var answer = await ExecuteTransaction(index);
            var sample = ((stopwatch.Elapsed - startTime).TotalSeconds, ComputeChecksum(answer));
            lock (latencies) (latencies[index], checksums[index]) = sample;
        }
    }
}
