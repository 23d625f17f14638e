import { type Handle, native } from "./native";

// Most functions return sooner, and so save the native call that reports the end of their `run`.
const RUN_END_DELAY_MS = 10;

// Those whose functions have started since the timer last expired, and not returned.
const runningCalls = new Set<CachedCall>();
let timer: Promise<void> | undefined;

function subscribeToRunEnds(): void {
  timer = undefined;
  for (const call of runningCalls) call.subscribeToEnd();
  runningCalls.clear();
}

/** A `run`, which may end while its function is running, as at its timeout. */
export class CachedCall {
  private runEnd: Promise<void> | undefined;
  private rejectFunction: ((error: unknown) => void) | undefined;

  constructor(private readonly attempt: Handle) {}

  /** Settles like the function's `result`, or rejects with the error of the call if that ends first. */
  raceWithEnd<T>(result: Promise<T>): Promise<T> {
    runningCalls.add(this);
    timer ??= native.sleep(this.attempt, RUN_END_DELAY_MS).then(subscribeToRunEnds, subscribeToRunEnds);
    return new Promise((resolve, reject) => {
      this.rejectFunction = reject;
      result.then(
        (value) => {
          runningCalls.delete(this);
          resolve(value);
        },
        (error: unknown) => {
          runningCalls.delete(this);
          this.rejectFunction?.(error);
        },
      );
    });
  }

  subscribeToEnd(): void {
    this.runEnd ??= native.waitForRunEnd(this.attempt);
    this.runEnd.catch((error: unknown) => this.rejectFunction?.(error));
  }
}
