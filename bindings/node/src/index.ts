export { connect, Database, getPrefixRange, Session } from "./database";
export * from "./errors";
export { RunRecord } from "./run_record";
export { Reader, Snapshot, Transaction, Watch } from "./transaction";
export type * from "./types";
