// JavaScript ignores extra arguments and unknown properties, so a misplaced or misspelled option would be dropped.

/** `count` is the call's `arguments.length`. */
export function checkArgumentCount(method: string, count: number, maxCount: number): void {
  if (count <= maxCount) return;
  throw new TypeError(`${method} takes at most ${String(maxCount)} arguments, but received ${String(count)}`);
}

/** Requires that `options` is an object with no properties other than `names`. */
export function checkOptions<T>(method: string, options: T, names: readonly (keyof T & string)[]): void {
  const type = Object.prototype.toString.call(options);
  if (type !== "[object Object]") {
    throw new TypeError(`${method} expects an object with {${names.join(", ")}}, but received ${type.slice(8, -1)}`);
  }
  for (const name in options) {
    if (!names.includes(name)) {
      throw new TypeError(`${method} has no option ${JSON.stringify(name)}; its options are ${names.join(", ")}`);
    }
  }
}

/** Calls `cancel` when `signal` is aborted, at once if it already is. Returns the function that stops listening. */
export function listenForAbort(signal: AbortSignal | undefined, cancel: () => void): (() => void) | undefined {
  if (signal === undefined) return undefined;
  if (signal.aborted) cancel();
  signal.addEventListener("abort", cancel);
  return () => {
    signal.removeEventListener("abort", cancel);
  };
}

export function checkSignal(signal: unknown): void {
  if (signal !== undefined && !(signal instanceof AbortSignal)) throw new TypeError("signal must be an AbortSignal");
}

export function copyList<T>(list: readonly T[], name: string): T[] {
  // A single string or Buffer is iterable too, and would be read character by character.
  if (!Array.isArray(list)) throw new TypeError(`${name} must be an array`);
  return [...(list as T[])];
}
