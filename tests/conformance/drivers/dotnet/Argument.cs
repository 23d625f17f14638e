using System.Globalization;
using System.Text.Json.Nodes;

/// <summary>A JSON value of a request, or the list of its arguments.</summary>
internal readonly record struct Argument(JsonNode? Node)
{
    public bool IsNull => Node is null;
    public bool Flag => (bool)Node!;
    public string? Text => (string?)Node;
    public Bytes Bytes => Convert.FromHexString((string?)Node?["bytes"] ?? "");
    public byte[]? OptionalBytes => IsNull ? null : Bytes.Span.ToArray();
    public ulong? Unsigned => IsNull ? null : ulong.Parse((string)Node!["int"]!, CultureInfo.InvariantCulture);
    public long Signed => long.Parse((string)Node!["int"]!, CultureInfo.InvariantCulture);
    public int Count => (int)Signed;
    public TimeSpan? Duration => IsNull ? null : TimeSpan.FromSeconds((double)Node!);
    public object? Target => IsNull ? null : Program.Objects[(int)Node!["object"]!];
    public IEnumerable<Argument> Elements => Node!.AsArray().Select(element => new Argument(element));
    public IEnumerable<Bytes> Keys => Elements.Select(element => element.Bytes);
    public KeyRange[] Ranges => [.. Elements.Select(element => element.Range)];

    // These use the first two elements of a list.
    public KeyRange Range => new(this[0].Bytes, this[1].Bytes);
    public CommitId? CommitId => this[0].IsNull && this[1].IsNull ? null : new(this[0].Bytes, this[1].Unsigned ?? 0);

    public Argument this[int index] => new(Node![index]);
}
