import { checkArgumentCount, checkOptions, checkSignal, listenForAbort } from "./arguments";
import { type Handle, native, type NativeWatch } from "./native";
import type { CancellableOptions, TimeoutOptions } from "./types";

/** @internal */
export async function waitForWatch(watch: NativeWatch<undefined>, signal: AbortSignal | undefined): Promise<void> {
  const stopListening = listenForAbort(signal, () => {
    native.cancelWatch(watch.handle);
  });
  try {
    await watch.result;
  } finally {
    stopListening?.();
  }
}

/** Its end fences all the sessions that it owns, in one commit. Its database keeps it until `close`. */
export class OwnerLease {
  /** Never reused, and higher for a later lease. */
  readonly id: bigint;
  readonly name: Buffer;
  readonly value: Buffer;

  /** @internal */
  constructor(
    /** @internal */
    readonly handle: Handle,
  ) {
    ({ id: this.id, name: this.name, value: this.value } = native.describeLease(handle));
  }

  /** With `renew: "manual"`, call this several times per TTL. Throws `LeaseEndedError` once the end is known. */
  renew(): void {
    checkArgumentCount("renew", arguments.length, 0);
    native.renewLease(this.handle);
  }

  /** `RequestTimeoutError` does not prove that the lease is live. `signal` ends the wait with `WatchCancelledError`. */
  async waitUntilEnded(options: CancellableOptions = {}): Promise<void> {
    checkArgumentCount("waitUntilEnded", arguments.length, 1);
    checkOptions("waitUntilEnded", options, ["timeoutMs", "signal"]);
    checkSignal(options.signal);
    await waitForWatch(native.watchLeaseEnd(this.handle, options.timeoutMs), options.signal);
  }

  /** False after the end, or one TTL after the last confirmed renewal was sent. It may become true again. */
  get isConfirmed(): boolean {
    return native.isLeaseConfirmed(this.handle);
  }

  /** Resolves when `isConfirmed` is false. Unlike `waitUntilEnded`, it needs no connection. */
  async waitUntilUnconfirmed(options: CancellableOptions = {}): Promise<void> {
    checkArgumentCount("waitUntilUnconfirmed", arguments.length, 1);
    checkOptions("waitUntilUnconfirmed", options, ["timeoutMs", "signal"]);
    checkSignal(options.signal);
    await waitForWatch(native.watchConfirmation(this.handle, options.timeoutMs), options.signal);
  }

  /** Ends the lease, which keeps its sessions until they are claimed. */
  async close(options: TimeoutOptions = {}): Promise<void> {
    checkArgumentCount("close", arguments.length, 1);
    checkOptions("close", options, ["timeoutMs"]);
    await native.closeLease(this.handle, options.timeoutMs);
  }
}
