import { type Handle, native } from "./native";
import type { CommitId } from "./types";

/**
 * Receives the outcome of the `run` that it is passed to, however that call ends. Another call may use it only while
 * `isCommitted` is false.
 */
export class RunRecord {
  /** @internal */
  readonly handle: Handle = native.createRecord();

  /** `undefined` while the call is in progress, or if it ended with its commit pending: then resolve `commitId`. */
  get isCommitted(): boolean | undefined {
    return native.getRecordOutcome(this.handle).isCommitted;
  }

  /** Set if the call wrote something, and has committed or ended with its commit pending. */
  get commitId(): CommitId | undefined {
    return native.getRecordOutcome(this.handle).commitId;
  }

  get version(): bigint | undefined {
    return native.getRecordOutcome(this.handle).version;
  }
}
