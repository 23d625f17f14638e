// A real cluster for the tests of an application.
import { spawn } from "node:child_process";
import { Socket } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";

import { checkArgumentCount } from "./arguments";
import { connect, type Database } from "./database";
import type { ConnectOptions } from "./types";

/** Three nodes and three table servers on free ports. `close`, or the end of this process, deletes their data. */
export interface Cluster {
  readonly addresses: string;
  /** Holds the servers' logs. */
  readonly dataDirectory: string;
  connect(options?: ConnectOptions): Database;
  /** Ends the leader with SIGKILL, and yields its address. The next call restarts that node. */
  killLeader(): Promise<string>;
  close(): Promise<void>;
}

/** Resolves once the cluster commits. */
export async function startCluster(): Promise<Cluster> {
  checkArgumentCount("startCluster", arguments.length, 0);
  // File tracers do not evaluate `module.path`, so they leave the server out of an application's deployment.
  const child = spawn(join(module.path, "tillerkv"), ["test-cluster"]);
  let errors = "";
  child.stderr.setEncoding("utf8").on("data", (text: string) => (errors += text));
  for (const emitter of [child, child.stdin]) emitter.on("error", (error: Error) => (errors += error.message));
  const exitCode = new Promise((resolve) => child.on("close", resolve));
  const lines = createInterface({ input: child.stdout })[Symbol.asyncIterator]();

  // The cluster keeps this process alive only while a call waits for it.
  const handles = [child, ...child.stdio.filter((stream) => stream instanceof Socket)];
  let waiterCount = 0;
  async function awaitChild<T>(result: Promise<T>): Promise<T> {
    if (waiterCount++ === 0) for (const handle of handles) handle.ref();
    try {
      return await result;
    } finally {
      if (--waiterCount === 0) for (const handle of handles) handle.unref();
    }
  }
  async function readReply(): Promise<Record<"addresses" | "data_dir" | "killed", string>> {
    const line = await awaitChild(lines.next());
    if (line.done) throw new Error(`the cluster exited with status ${String(await awaitChild(exitCode))}: ${errors}`);
    return JSON.parse(line.value) as Awaited<ReturnType<typeof readReply>>;
  }

  const { addresses, data_dir: dataDirectory } = await readReply();
  return {
    addresses,
    dataDirectory,
    connect: (options) => connect(addresses, options),
    async killLeader() {
      child.stdin.write("\n");
      return (await readReply()).killed;
    },
    async close() {
      child.kill();
      await awaitChild(exitCode);
    },
  };
}
