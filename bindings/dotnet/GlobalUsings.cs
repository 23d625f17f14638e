global using TillerKv.Interop;
global using static TillerKv.Interop.Native;
