// Pending calls keep the event loop alive, so only `process.exit` or an uncaught exception can cut them off.
import { writeSync } from "node:fs";
import { isMainThread } from "node:worker_threads";
import { native } from "./native";

const STANDARD_ERROR = 2;

let pendingCallCount = 0;
let isExiting = false;

function reportUnfinishedCalls(count: number): void {
  writeSync(STANDARD_ERROR, `tillerkv: the exit left ${String(count)} calls unfinished; await db.close() first\n`);
  if (!process.exitCode) process.exitCode = 1;
}

process.once("exit", () => {
  isExiting = true;
  const otherThreadCount = native.addPendingCalls(-pendingCallCount);
  const count = pendingCallCount + (isMainThread ? otherThreadCount : 0);
  if (count > 0) reportUnfinishedCalls(count);
});

/** Counts `call`, which may write, as pending until it settles. */
export async function trackCall<T>(call: Promise<T>): Promise<T> {
  if (isExiting) reportUnfinishedCalls(1);
  ++pendingCallCount;
  if (!isExiting) native.addPendingCalls(1);
  try {
    return await call;
  } finally {
    --pendingCallCount;
    if (!isExiting) native.addPendingCalls(-1);
  }
}
