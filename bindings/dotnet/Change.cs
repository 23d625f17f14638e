namespace TillerKv;

public enum MutationType
{
    Set,
    Clear,
    ClearRange,
    Add,
    SetMax,
    SetMin,
    /// <summary>
    /// Replaced the rows in [Key, End). The feed lacks them: read that range at the change's version.
    /// </summary>
    Import,
}

/// <summary>Set has a value, ClearRange and Import have an end, and Add, SetMax and SetMin have a delta.</summary>
public readonly record struct Mutation(MutationType Type, byte[] Key, byte[]? Value, byte[]? End, long Delta);

/// <summary>One commit, clipped to the range of its feed.</summary>
public sealed record Change(
    ulong Version, DateTimeOffset CommitTime, byte[] ClientId, byte[] Annotation, Mutation[] Mutations);

/// <summary>The next changes of a feed.</summary>
/// <param name="Changes">Empty if only the cursor has advanced.</param>
/// <param name="Version">The cursor: the feed has now yielded every change through this version.</param>
public sealed record ChangeBatch(Change[] Changes, ulong Version);
