using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;
using System.Runtime.InteropServices.Marshalling;
using System.Text;

namespace TillerKv;

/// <summary>A key, value or ID as an argument. Arrays, memory, spans and strings, as UTF-8, convert to it.</summary>
/// <remarks>A call refuses one that came from null, or from a string with an unpaired surrogate.</remarks>
[NativeMarshalling(typeof(Marshaller))]
public readonly struct Bytes : IEquatable<Bytes>
{
    internal static readonly UTF8Encoding StrictUtf8 = new(
        encoderShouldEmitUTF8Identifier: false, throwOnInvalidBytes: true);

    private readonly ReadOnlyMemory<byte> memory;

    private Bytes(ReadOnlyMemory<byte> memory) => (this.memory, IsValid) = (memory, true);

    public ReadOnlySpan<byte> Span =>
        IsValid ? memory.Span : throw new ArgumentException("a byte string is null, or has an unpaired surrogate");

    internal bool IsValid { get; }

    // No conversion throws, because only the call that takes the result can make its transaction fail.
    public static implicit operator Bytes(byte[] bytes) => bytes is null ? default : new Bytes(bytes);
    public static implicit operator Bytes(ReadOnlyMemory<byte> bytes) => new(bytes);
    public static implicit operator Bytes(ReadOnlySpan<byte> bytes) => new(bytes.ToArray());
    public static implicit operator Bytes(string text)
    {
        try
        {
            return new(StrictUtf8.GetBytes(text));
        }
        catch (ArgumentException)
        {
            return default;
        }
    }

    public static bool operator ==(Bytes left, Bytes right) => left.Equals(right);
    public static bool operator !=(Bytes left, Bytes right) => !left.Equals(right);
    public bool Equals(Bytes other) => IsValid == other.IsValid && memory.Span.SequenceEqual(other.memory.Span);
    public override bool Equals(object? obj) => obj is Bytes other && Equals(other);

    public override int GetHashCode()
    {
        var hash = new HashCode();
        hash.AddBytes(memory.Span);
        return hash.ToHashCode();
    }

    /// <summary>Decodes UTF-8, for display.</summary>
    public override string ToString() => Encoding.UTF8.GetString(memory.Span);

    [CustomMarshaller(typeof(Bytes), MarshalMode.ManagedToUnmanagedIn, typeof(Marshaller))]
    internal unsafe ref struct Marshaller
    {
        private ReadOnlySpan<byte> span;

        public void FromManaged(Bytes bytes) => span = bytes.Span;
        public readonly ref byte GetPinnableReference() => ref MemoryMarshal.GetReference(span);
        public readonly NativeBytes ToUnmanaged() =>
            new((nint)Unsafe.AsPointer(ref GetPinnableReference()), span.Length);
        public void Free() => span = default;
    }
}
