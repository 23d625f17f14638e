// Pending calls keep the event loop alive, so only `process.exit` or an uncaught exception can cut them off.
import { writeSync } from "node:fs";

const STANDARD_ERROR = 2;

let pendingCallCount = 0;

process.once("exit", (exitCode) => {
  if (pendingCallCount === 0) return;
  const count = String(pendingCallCount);
  writeSync(STANDARD_ERROR, `tillerkv: the exit left ${count} calls of run or commit unfinished; await db.close()\n`);
  if (exitCode === 0) process.exitCode = 1;
});

/** Counts `call`, which may write, as pending until it settles. */
export async function trackCall<T>(call: Promise<T>): Promise<T> {
  ++pendingCallCount;
  try {
    return await call;
  } finally {
    --pendingCallCount;
  }
}
