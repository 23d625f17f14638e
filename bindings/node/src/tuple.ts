// Keys that are made of typed elements, in the encoding of FoundationDB's tuple layer.
import { checkArgumentCount } from "./arguments";
import { native } from "./native";

/** A number that is stored as a 32-bit float. */
export class SingleFloat {
  constructor(readonly value: number) {}
}

/** A number that is stored as a 64-bit float even if it is an integer. */
export class Double {
  constructor(readonly value: number) {}
}

export class Uuid {
  readonly bytes: Buffer;

  /** Takes 16 bytes, or the text form. */
  constructor(value: Uint8Array | string) {
    if (typeof value === "string" && !/^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i.test(value)) {
      throw new TypeError(`${JSON.stringify(value)} is not a UUID`);
    }
    this.bytes = typeof value === "string" ? Buffer.from(value.replaceAll("-", ""), "hex") : Buffer.from(value);
  }

  toString(): string {
    return this.bytes.toString("hex").replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
  }
}

/** 12 bytes: a commit version and an index, as `appendRow` writes them. */
export class Versionstamp {
  constructor(readonly bytes: Uint8Array) {}
}

/**
 * A `number` is stored as an integer if it is one, and otherwise as a double. All integers sort before all doubles, so
 * wrap a quantity that can be fractional in `Double`.
 */
export type Element =
  | null | Uint8Array | string | readonly Element[] | number | bigint | boolean
  | SingleFloat | Double | Uuid | Versionstamp;

const functions = native.createTupleFunctions(SingleFloat, Double, Uuid, Versionstamp);

/** Packed tuples sort by their elements. */
export function pack(elements: readonly Element[]): Buffer {
  checkArgumentCount("pack", arguments.length, 1);
  return functions.pack(elements);
}

/** An integer comes back as a `number` if that is safe, and a double that is an integer as a `Double`. */
export function unpack(key: Uint8Array): Element[] {
  checkArgumentCount("unpack", arguments.length, 1);
  return functions.unpack(key) as Element[];
}

/** Returns `begin` and `end` of the tuples that start with `prefix` and are longer than it. */
export function getPrefixRange(prefix: readonly Element[]): [begin: Buffer, end: Buffer] {
  checkArgumentCount("getPrefixRange", arguments.length, 1);
  return functions.getPrefixRange(prefix);
}
