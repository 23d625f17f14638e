// Usage: Trade HOST:PORT,...
// Alice gives a sword to Bob, atomically.
using TillerKv;

await using var db = Database.Connect(args.FirstOrDefault("127.0.0.1:7100"));
await db.RunAsync(tx => tx.Set("gift/alice/sword", "+3"));
// RunAsync calls the function again after a conflict, and applies it once.
await db.RunAsync(async tx =>
{
    var sword = await tx.GetAsync("gift/alice/sword") ?? throw new InvalidOperationException("Alice has no sword");
    tx.Clear("gift/alice/sword");
    tx.Set("gift/bob/sword", sword);
});
Console.WriteLine("Bob has the sword.");
