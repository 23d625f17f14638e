using System.Runtime.InteropServices;

namespace TillerKv.Interop;

/// <summary>Owns a tillerkv_handle.</summary>
internal sealed class NativeHandle : SafeHandle
{
    public static readonly NativeHandle None = new();

    public NativeHandle() : base(0, ownsHandle: true) { }
    public NativeHandle(ulong value) : this() => SetHandle((nint)value);

    public override bool IsInvalid => handle == 0;

    protected override bool ReleaseHandle()
    {
        tillerkv_release_handle(handle);
        return true;
    }
}
