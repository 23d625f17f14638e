import type { Row } from "./types";

/** Byte strings, each after its little-endian 32-bit size, or -1 for no value. */
export type PackedBuffers = Buffer[];

export function unpackValues(pools: PackedBuffers): (Buffer | undefined)[] {
  const values = [];
  for (const pool of pools) {
    const { buffer, byteOffset, length } = pool;
    for (let offset = 0; offset < length; ) {
      const size = pool.readInt32LE(offset);
      values.push(size < 0 ? undefined : Buffer.from(buffer, byteOffset + offset + 4, size));
      offset += 4 + Math.max(size, 0);
    }
  }
  return values;
}

export function unpackRows(pools: PackedBuffers): Row[] {
  const values = unpackValues(pools);
  const rows = [];
  for (let index = 0; index < values.length; index += 2) rows.push({ key: values[index], value: values[index + 1] });
  return rows as Row[];
}
