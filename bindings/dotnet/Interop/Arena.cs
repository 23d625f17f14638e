using System.Runtime.InteropServices;

namespace TillerKv.Interop;

/// <summary>Native memory for the structures and arrays of one call.</summary>
internal sealed unsafe class Arena : IDisposable
{
    private const int MinBlockBytes = 512;
    private const int Alignment = 8;

    private readonly List<nint> blocks = [];
    private byte* next;
    private nint freeBytes;
    private nint totalBytes;

    public NativeBytes CopyBytes(ReadOnlySpan<byte> bytes)
    {
        var data = AllocateArray<byte>(bytes.Length);
        bytes.CopyTo(new(data, bytes.Length));
        return new((nint)data, bytes.Length);
    }

    public NativeCommitId CopyId(CommitId id) => new(CopyBytes(id.ClientId.Span), id.Sequence);

    public TElement* CopyArray<T, TElement>(T[] inputs, Func<T, TElement> convert) where TElement : unmanaged
    {
        var elements = AllocateArray<TElement>(inputs.Length);
        for (var index = 0; index < inputs.Length; ++index) elements[index] = convert(inputs[index]);
        return elements;
    }

    public void Dispose() => blocks.ForEach(block => NativeMemory.Free((void*)block));

    private T* AllocateArray<T>(int count) where T : unmanaged
    {
        var size = ((nint)count * sizeof(T) + Alignment - 1) / Alignment * Alignment;
        totalBytes += size;
        if (size >= freeBytes)
        {
            freeBytes = MinBlockBytes + totalBytes;
            next = (byte*)NativeMemory.Alloc((nuint)freeBytes);
            blocks.Add((nint)next);
        }
        freeBytes -= size;
        next += size;
        return (T*)(next - size);
    }
}
