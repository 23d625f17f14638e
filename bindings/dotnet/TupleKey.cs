using System.Globalization;
using System.Numerics;
using System.Runtime.CompilerServices;

namespace TillerKv;

/// <summary>12 bytes: a commit version and an index, as <see cref="Transaction.AppendRow"/> writes them.</summary>
public readonly record struct Versionstamp(Bytes Value);

/// <summary>Keys that sort by their elements, in the encoding of FoundationDB's tuple layer.</summary>
/// <remarks>
/// An element is null, a byte[], a string, a nested object[] or tuple, an integer or BigInteger, a float, a double,
/// a bool, a Guid or a <see cref="Versionstamp"/>. Types sort in that order.
/// </remarks>
public static unsafe class TupleKey
{
    private const int MaxNestingDepth = 100;

    public static byte[] Pack(params object?[] elements) => CallWithTuple(elements, &tillerkv_pack_tuple)[0];

    /// <summary>Returns the range of the tuples that start with <paramref name="prefix"/> and are longer.</summary>
    public static KeyRange GetPrefixRange(params object?[] prefix)
    {
        var bounds = CallWithTuple(prefix, &tillerkv_get_tuple_range);
        return new(bounds[0], bounds[1]);
    }

    /// <summary>Returns an integer as a long if it fits, and otherwise as a BigInteger.</summary>
    public static object?[] Unpack(Bytes key) => tillerkv_unpack_tuple(key).TakeResult(result =>
    {
        List<object?> elements = [];
        for (var remaining = result.Elements.GetSpan<NativeElement>(); !remaining.IsEmpty;)
        {
            elements.Add(TakeElement(ref remaining));
        }
        return elements.ToArray();
    });

    private static byte[][] CallWithTuple(object?[] elements, delegate*<NativeElement*, nint, NativeFuture> start)
    {
        ArgumentNullException.ThrowIfNull(elements);
        using var arena = new Arena();
        var flattened = new List<NativeElement>(elements.Length);
        foreach (var element in elements) AppendElement(flattened, arena, element, depth: 0);
        fixed (NativeElement* first = flattened.ToArray())
        {
            return start(first, flattened.Count).TakeResult(result => result.Elements.CopyByteStrings());
        }
    }

    private static void AppendElement(List<NativeElement> output, Arena arena, object? element, int depth)
    {
        if (element is ITuple tuple)
        {
            element = Enumerable.Range(0, tuple.Length).Select(index => tuple[index]).ToArray();
        }
        output.Add(ExportElement(arena, element));
        if (element is not object?[] nested) return;
        if (depth == MaxNestingDepth)
        {
            throw new TillerKvException(ErrorCode.TooLarge, $"a tuple exceeds the limit of {depth} levels of nesting");
        }
        foreach (var child in nested) AppendElement(output, arena, child, depth + 1);
    }

    private static NativeElement ExportElement(Arena arena, object? element) => element switch
    {
        null => new(ElementKind.Null),
        byte[] bytes => new(ElementKind.Bytes, Bytes: arena.CopyBytes(bytes)),
        Bytes bytes => new(ElementKind.Bytes, Bytes: arena.CopyBytes(bytes.Span)),
        string text => new(ElementKind.Text, Bytes: arena.CopyBytes(Bytes.StrictUtf8.GetBytes(text))),
        object?[] nested => new(ElementKind.Tuple, Integer: nested.Length),
        sbyte or byte or short or ushort or int or uint or long =>
            new(ElementKind.Integer, Integer: Convert.ToInt64(element, CultureInfo.InvariantCulture)),
        ulong integer => ExportElement(arena, new BigInteger(integer)),
        BigInteger integer => new(
            ElementKind.BigInteger, Integer: integer.Sign,
            Bytes: arena.CopyBytes(BigInteger.Abs(integer).ToByteArray(isUnsigned: true, isBigEndian: true))),
        float number => new(ElementKind.Float, FloatValue: number),
        double number => new(ElementKind.Double, DoubleValue: number),
        bool flag => new(ElementKind.Boolean, Integer: flag ? 1 : 0),
        Guid uuid => new(ElementKind.Uuid, Bytes: arena.CopyBytes(uuid.ToByteArray(bigEndian: true))),
        Versionstamp stamp => new(ElementKind.Versionstamp, Bytes: arena.CopyBytes(stamp.Value.Span)),
        _ => throw new ArgumentException($"a tuple cannot hold an element of type {element.GetType()}"),
    };

    // Removes one element from the front of `remaining`, with those that are nested in it.
    private static object? TakeElement(ref ReadOnlySpan<NativeElement> remaining)
    {
        var element = remaining[0];
        remaining = remaining[1..];
        if (element.Kind != ElementKind.Tuple) return ConvertScalar(element);
        var nested = new object?[element.Integer];
        for (var index = 0; index < nested.Length; ++index) nested[index] = TakeElement(ref remaining);
        return nested;
    }

    private static object? ConvertScalar(NativeElement element) => element.Kind switch
    {
        ElementKind.Bytes => element.Bytes.CopyBytes(),
        ElementKind.Text => Bytes.StrictUtf8.GetString(element.Bytes.Span),
        ElementKind.Integer => element.Integer,
        ElementKind.BigInteger =>
            element.Integer * new BigInteger(element.Bytes.Span, isUnsigned: true, isBigEndian: true),
        ElementKind.Float => element.FloatValue,
        ElementKind.Double => element.DoubleValue,
        ElementKind.Boolean => element.Integer != 0,
        ElementKind.Uuid => new Guid(element.Bytes.Span, bigEndian: true),
        ElementKind.Versionstamp => new Versionstamp(element.Bytes.CopyBytes()),
        _ => null,
    };
}
